/** TCP proxies that stand for a wide-area network: delay, bandwidth, cuts and byte counts. */
package dev.insitu.lab.cluster.shaper;
