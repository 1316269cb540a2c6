/**
 * The lists in the coordinators' log. A list is its last upload, in sorted pieces, and on top of
 * that the last edit of each entry. {@link dev.insitu.coordinator.list.ListHandler} writes those,
 * {@link dev.insitu.coordinator.list.ListRows} reads them, and {@link
 * dev.insitu.coordinator.list.ListSender} brings the sites up to date.
 */
package dev.insitu.coordinator.list;
