/**
 * The links between sites and coordinators. {@link Links} has a {@link Peer} for each other node,
 * and a peer any number of {@link Connection}s over time. The {@link OrderedTransport} of a
 * connection sends routine messages as datagrams. Messages may be lost, and the cores allow for
 * that.
 */
package dev.insitu.transport;
