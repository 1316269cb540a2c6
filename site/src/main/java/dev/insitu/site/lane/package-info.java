/** What the site has promised and pushed for each key. Start at {@link LaneCache}. */
package dev.insitu.site.lane;
