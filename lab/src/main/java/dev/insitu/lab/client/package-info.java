/** A cluster as its users see it, over HTTP: sending calls, and reading alerts and metrics. */
package dev.insitu.lab.client;
