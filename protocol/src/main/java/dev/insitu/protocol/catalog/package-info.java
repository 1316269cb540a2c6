/** The streams and rules as sites and coordinators share them. Start at {@link Lane}. */
package dev.insitu.protocol.catalog;
