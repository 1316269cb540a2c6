/**
 * How messages cross a link, where each may lean on all that went before it. {@link LinkEncoder}
 * and {@link LinkDecoder} learn the same odds from the same messages, and spend few bits on what
 * those odds expect. {@link MessageModel} is the root of the format, and each other model codes one
 * family of messages or fields, by the rules of {@code wire.coding}.
 */
package dev.insitu.protocol.codec.link;
