/**
 * A cluster's files: reading them ({@link NodeConfig}, {@link Deployment}), writing them ({@link
 * HostList}, {@link DeploymentFolder}), and the tokens and certificates in them.
 */
package dev.insitu.host.config;
