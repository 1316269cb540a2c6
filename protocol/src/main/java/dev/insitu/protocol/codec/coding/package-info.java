/**
 * An adaptive range coder, and models of flags, numbers and texts for it. Nothing here knows what a
 * message is.
 *
 * <p>A model is written once, for both directions. Each {@code code} method takes the value to
 * write and returns the value read. When encoding, it gets the real value and returns an equal one.
 * When decoding, it gets a blank, which has no effect. So a model may <em>branch</em> and
 * <em>learn</em> only on what the {@link Coder} has returned.
 */
package dev.insitu.protocol.codec.coding;
