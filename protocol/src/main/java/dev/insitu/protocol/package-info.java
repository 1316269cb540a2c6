/**
 * What sites and coordinators say to each other, and what it means.
 *
 * <p>A {@code Message} is anything that crosses a link. Sites send {@code Statement}s and
 * coordinators send {@code Request}s, both about one {@code Lane}. Statements add up to a key's
 * {@code Terms}, which are {@code WeightLevel}s in {@code Steps} over event time. Coordinators put
 * {@code Command}s into their own log.
 */
package dev.insitu.protocol;
