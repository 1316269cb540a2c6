/** Makes and restores backups on a running coordinator. */
package dev.insitu.server.backup;
