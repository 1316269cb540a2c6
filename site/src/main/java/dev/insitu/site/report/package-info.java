/**
 * Writes a report on every beat ({@link Reporter}), and sends it to the coordinators ({@link
 * Feeds}).
 */
package dev.insitu.site.report;
