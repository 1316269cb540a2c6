/**
 * Everything that crosses a link ({@link Message}) or enters the coordinators' log ({@link
 * Command}).
 */
package dev.insitu.protocol.message;
