/**
 * How values, commands and messages become bytes.
 *
 * <p>What is stored must be readable alone, so {@link ByteWriter}, {@link Plain} and {@link
 * CommandCodec} keep no state. What crosses a link may lean on all that went before it: {@link
 * LinkEncoder} and {@link LinkDecoder} learn the same odds from the same messages, and a range
 * coder spends few bits on what those odds expect.
 *
 * <p>The link's format is written once, for both directions, in the classes named {@code …Model}.
 * Each {@code code} method takes the value to write and returns the value read. When encoding, it
 * gets the real value and returns an equal one. When decoding, it gets a blank, which has no
 * effect. So a model may <em>branch</em> and <em>learn</em> only on what the {@link Coder} has
 * returned.
 */
package dev.insitu.protocol.wire;
