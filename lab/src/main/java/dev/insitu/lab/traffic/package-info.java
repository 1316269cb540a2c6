/**
 * Events to play: a carrier's calls made from a seed ({@link Traffic}), a CSV file ({@code Trace}),
 * and {@link RandomRules} with events to suit them.
 */
package dev.insitu.lab.traffic;
