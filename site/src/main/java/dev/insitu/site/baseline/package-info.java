/** Estimates what sending every relevant event would cost, for comparison. */
package dev.insitu.site.baseline;
