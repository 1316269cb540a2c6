/** Finds a key's events for a person. It only reads, so any member can, and no report changes. */
package dev.insitu.site.lookup;
