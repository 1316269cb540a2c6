/** Answers the coordinators' requests about single keys. Start at {@link Responder}. */
package dev.insitu.site.pull;
