/** Folders and timers, which every part of a node uses. */
package dev.insitu.host;
