/**
 * Decides, before a batch is acknowledged, whether its work can be done in time.
 *
 * <p>{@link AdmissionControl} holds each batch's estimated {@link Load} against two {@link
 * FairQueue}s: one for the site's filter, and one for its link and the coordinators.
 */
package dev.insitu.site.admission;
