/** JMH benchmarks of single steps. */
package dev.insitu.benchmarks.micro;
