/** Load for one site, alone: its core on a simulated clock, or real members over HTTP. */
package dev.insitu.benchmarks;
