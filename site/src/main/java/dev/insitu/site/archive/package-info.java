/**
 * The events of long lanes, which outlive the site's log. Start at {@link
 * dev.insitu.site.archive.Archives}.
 */
package dev.insitu.site.archive;
