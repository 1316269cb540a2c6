/**
 * One coordinator, with no sockets, files, threads or clocks. {@link Coordinator} is the way in.
 *
 * <ul>
 *   <li>Hearing the sites: {@link Reception} takes their reports in, and {@link Uplinks} speaks to
 *       them. {@link Attendance} decides who can be heard, and {@link Roles} which team judges.
 *   <li>What is known: a {@link Board} for each lane, with a {@link Dossier} for each key. {@link
 *       Hearsay} adds what only the log tells.
 *   <li>Judging: the {@link Judge} holds a {@link Hearing} on each open {@link Case}, over its
 *       {@link Windows}. Its {@link Doubts} become an {@link Inquiry}, which pulls what is missing.
 *   <li>Clients' questions: {@link Queries} puts them to all teams, and the active one gives its
 *       {@link Answers} in the time that judging leaves.
 *   <li>What is durable: the package {@code alertlog}.
 * </ul>
 */
package dev.insitu.coordinator;
