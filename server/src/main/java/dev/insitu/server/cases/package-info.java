/** Serves the cases of a running coordinator. */
package dev.insitu.server.cases;
