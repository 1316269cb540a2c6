/**
 * What sites and coordinators share about lists: a {@link dev.insitu.protocol.list.Change} of one
 * entry, and how changes are encoded, merged and paced. The messages are in {@code lists.proto}.
 */
package dev.insitu.protocol.list;
