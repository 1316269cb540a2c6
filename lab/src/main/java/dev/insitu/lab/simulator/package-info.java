/**
 * The real site and coordinator code in a {@link World} with simulated time, links and logs. A
 * {@link Replay} plays a trace and counts the bytes. An {@link Ordeal} draws rules, traffic and
 * faults from a seed, and checks every promise. A {@link RecoveryRun} has many keys, limited {@link
 * Hardware} and a schedule of faults.
 */
package dev.insitu.lab.simulator;
