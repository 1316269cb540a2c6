package dev.insitu.host.config;

import java.nio.file.Path;

/**
 * A node's identity, in PEM files.
 *
 * @param certificate has the node's name as its common name and as its DNS name
 * @param key in PKCS #8 form, without a password
 * @param authority the certificate that signed those of all nodes
 */
public record TlsFiles(Path certificate, Path key, Path authority) {}
