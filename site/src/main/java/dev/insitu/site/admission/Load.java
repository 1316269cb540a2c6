package dev.insitu.site.admission;

/**
 * What saving a batch is expected to cost once it has been acknowledged.
 *
 * @param filterUnits the work of the site's filter, in the units of a WorkBudget
 * @param pushes what crosses the link and reaches a coordinator, counted in ordinary pushed events
 */
public record Load(long filterUnits, long pushes) {}
