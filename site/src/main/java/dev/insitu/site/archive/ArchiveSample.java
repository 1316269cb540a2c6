package dev.insitu.site.archive;

/** An event that the leader has in one of its archives, and so every other member must have too. */
public record ArchiveSample(long archive, long seq, long savedAtMs) {}
