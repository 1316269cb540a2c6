/**
 * Load on a local cluster: the {@link Bench} measures and checks it, under the {@link Saboteur}'s
 * faults if asked, and the {@link Demo} shows it.
 */
package dev.insitu.lab.bench;
