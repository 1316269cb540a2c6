/** The commands that make, check and restore a backup. */
package dev.insitu.cli.backup;
