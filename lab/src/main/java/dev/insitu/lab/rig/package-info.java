/**
 * The coordinators' load at full size, on one machine. A {@link Rig} starts real coordinators, and
 * a few {@link SiteHost} processes that share the cores of all sites. Those play a {@link
 * Timetable}, while {@link Probes} fill a {@link Scoreboard}. At the end, a {@link KeySample} is
 * checked against the reference.
 */
package dev.insitu.lab.rig;
