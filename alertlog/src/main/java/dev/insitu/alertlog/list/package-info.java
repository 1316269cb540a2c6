/**
 * The lists. A list is its last upload, in sorted pieces, and on top of that the last edit of each
 * entry. {@link ListHandler} writes those, and {@link ListRows} reads them.
 */
package dev.insitu.alertlog.list;
