/**
 * One member of a site, with no sockets, files, threads or clocks. {@link Site} is the way in.
 *
 * <ul>
 *   <li>The log: each {@code Entry} is applied to the {@code SiteState}, on every member.
 *   <li>The cache: an {@code EventStore} on a {@code PagedLog}, and for each lane a {@code
 *       LaneCache} with its {@code KeyIndex} and a {@code KeyHistory} for some keys, which the
 *       {@code Indexer} fills.
 *   <li>The filter, on the {@code Leader}: the {@code Reporter} runs a {@code LaneFilter} for each
 *       lane, and that a {@code KeyFilter} for each key in doubt, as each rule's {@code
 *       FilterStrategy} says. A {@code Responder} answers requests.
 *   <li>The way out: the {@code Feeds}, one for each team, send the reports in the {@code
 *       ReportBuffer}.
 * </ul>
 */
package dev.insitu.site;
