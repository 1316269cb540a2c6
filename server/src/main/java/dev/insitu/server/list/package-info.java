/**
 * Changes lists for a coordinator's clients. {@link dev.insitu.server.list.ListService} is the way
 * in.
 */
package dev.insitu.server.list;
