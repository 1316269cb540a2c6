/** Writes the audit trail together with the changes that it records, and searches it. */
package dev.insitu.server.audit;
