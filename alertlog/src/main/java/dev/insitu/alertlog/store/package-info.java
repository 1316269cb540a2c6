/**
 * The rows under all of the log's state ({@link KeyValueStore}), and what a {@link StateHandler}
 * needs to apply a command to them. A {@link StateMap} is a small piece of state that is also kept
 * on the heap.
 */
package dev.insitu.alertlog.store;
