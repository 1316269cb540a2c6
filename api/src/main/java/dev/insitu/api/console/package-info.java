/**
 * What only people look at: the console's files, the sites' vital signs, and explanations of rules
 * and alerts. No verdict depends on any of it.
 */
package dev.insitu.api.console;
