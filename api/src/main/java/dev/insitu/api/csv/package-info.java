/** Exports for spreadsheets, which the HTTP API and the command line both write. */
package dev.insitu.api.csv;
