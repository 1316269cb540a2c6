/**
 * Fetches a key's events from all sites for a person. Any coordinator can, by its own location's
 * links, and no shard takes part. Start at {@link dev.insitu.analysis.investigation.Investigator}.
 */
package dev.insitu.analysis.investigation;
