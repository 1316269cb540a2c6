package dev.insitu.site.admission;

/**
 * A load that one member has admitted. It goes into the site's log, so that a source gains nothing
 * by turning to another member.
 *
 * @param source a hash of the source's name
 */
public record Charge(long source, Load load) {}
