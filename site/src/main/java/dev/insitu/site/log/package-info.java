/**
 * The entries of a site's replicated log ({@link Entry}), and the state that they build ({@link
 * SiteState}).
 */
package dev.insitu.site.log;
