/** The file of a backup. */
package dev.insitu.api.backup;
