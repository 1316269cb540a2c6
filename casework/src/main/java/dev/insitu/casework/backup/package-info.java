/**
 * Backups of the alert log. {@link dev.insitu.casework.backup.BackupPieces} reads one from a store.
 * A restore merges it into a log that goes on running: {@link
 * dev.insitu.casework.backup.RestorePlanner} works out what the log lacks, and {@link
 * dev.insitu.casework.backup.RestoreHandler} applies that.
 */
package dev.insitu.casework.backup;
