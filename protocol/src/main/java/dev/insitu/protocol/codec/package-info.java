/**
 * How values, statements and commands are stored. What is stored must be readable alone, so {@link
 * ByteWriter}, {@link Plain}, {@link CommandCodec} and {@link RowLayout} keep no state from one
 * entry to the next. What crosses a link is in {@code wire.link}.
 */
package dev.insitu.protocol.codec;
