/**
 * The coordinators' replicated state. One thread applies the committed entries to the {@link
 * AlertLogStateMachine}, which passes each command to the handler of its kind. Every other thread
 * may read it.
 *
 * <p>From the bottom up: {@code store} holds rows, {@code records} the alerts, {@code catalog} the
 * streams and rules, {@code sites} how far each site was heard, {@code owed} what waits for a site,
 * and {@code sent} the events that sites have sent. The {@code handlers} apply the commands that
 * touch several of those.
 */
package dev.insitu.alertlog;
