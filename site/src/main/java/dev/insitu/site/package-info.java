/**
 * One member of a site, with no sockets, files, threads or clocks. {@link Site} is the way in.
 *
 * <ul>
 *   <li>The log: each {@link Entry} is applied to the {@link SiteState}, on every member.
 *   <li>The cache: an {@link EventStore} on a {@link Tape}, and for each lane a {@link LaneCache}
 *       with its {@link KeyIndex} and a {@link KeyHistory} for some keys, which the {@link Indexer}
 *       fills.
 *   <li>The filter, on the leader: the {@link Reporter} runs a {@link LaneFilter} for each lane,
 *       and that a {@link KeyFilter} for each key in doubt, as each rule's {@link FilterStrategy}
 *       says. A {@link Responder} answers requests.
 *   <li>The way out: the {@link Feeds}, one for each team, send the reports in the {@link Backlog}.
 * </ul>
 */
package dev.insitu.site;
