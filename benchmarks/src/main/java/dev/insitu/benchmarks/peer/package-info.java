/** The comparison with a centralized Apache Flink job, on the same calls and links. */
package dev.insitu.benchmarks.peer;
