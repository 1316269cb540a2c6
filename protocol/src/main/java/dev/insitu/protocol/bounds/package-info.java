/**
 * What a site promises about the weight of the events that it has not sent. Start at {@link Terms}.
 */
package dev.insitu.protocol.bounds;
