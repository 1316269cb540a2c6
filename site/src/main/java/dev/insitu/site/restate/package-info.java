/** Repeats earlier statements to a coordinator that lacks them. Start at {@link Restater}. */
package dev.insitu.site.restate;
