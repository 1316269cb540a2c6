/**
 * A {@link Measure} adds events up into a {@link Tally}, whose bounds decide most windows, or into
 * a joint {@link Distribution}. Windows that are sublists of one {@link EventSeries} share their
 * work by {@link SlidingAggregation}.
 */
package dev.insitu.rules.probability.totals;
