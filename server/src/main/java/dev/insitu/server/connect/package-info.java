/**
 * The connectors that are set for the whole cluster. {@link ConnectorService} keeps them in the
 * coordinators' log, {@link SiteSources} keeps a site's own at each member, and {@link
 * NodeConnectors} runs them. The {@link Depositor} brings the coordinators' own back after a loss.
 */
package dev.insitu.server.connect;
