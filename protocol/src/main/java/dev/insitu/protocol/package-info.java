/**
 * What sites and coordinators say to each other, and what it means.
 *
 * <p>A {@link Message} is anything that crosses a link. Sites send {@link Statement}s and
 * coordinators send {@link Request}s, both about one {@link Lane}. Statements add up to a key's
 * {@link Terms}, which are {@link Level}s in {@link Steps} over event time. Coordinators put {@link
 * Command}s into their own log.
 */
package dev.insitu.protocol;
