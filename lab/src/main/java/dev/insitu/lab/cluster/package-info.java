/**
 * A {@link LocalCluster} of real processes on one machine, behind a {@link WideArea} that shapes
 * and counts its links.
 */
package dev.insitu.lab.cluster;
