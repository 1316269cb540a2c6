/**
 * Tells who a client is. Start at {@link dev.insitu.server.identity.Identities}, which asks the
 * named tokens, those of the deployment file, and the provider of OpenID Connect.
 */
package dev.insitu.server.identity;
