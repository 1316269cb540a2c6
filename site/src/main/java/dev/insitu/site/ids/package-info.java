/**
 * Saves each record once. Start at {@link dev.insitu.site.ids.SavedIds}. A proposer takes the
 * repeats out of a batch with a {@code Sieve}, and every member then makes sure that none of the
 * remaining ids has been saved meanwhile.
 */
package dev.insitu.site.ids;
