/**
 * A site's copies of the lists. {@link dev.insitu.site.list.SiteLists} follows the site's log, and
 * keeps each version for as long as the events that were saved under it. On the leader, {@link
 * dev.insitu.site.list.ListKeeper} writes into that log what the gateway sends.
 */
package dev.insitu.site.list;
