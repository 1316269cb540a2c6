/**
 * The {@link Checker} holds a {@link History} of what clients sent and got against each promise.
 * The simulator, the bench and the field test all use it.
 */
package dev.insitu.lab.history;
