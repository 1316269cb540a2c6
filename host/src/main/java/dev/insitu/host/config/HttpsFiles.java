package dev.insitu.host.config;

import java.nio.file.Path;

/**
 * What a node shows to HTTP clients, in PEM files.
 *
 * @param certificate names the node's host, and may be followed by its chain
 * @param key in PKCS #8 form, without a password
 */
public record HttpsFiles(Path certificate, Path key) {
  static HttpsFiles read(Setting setting) {
    setting.allow("certificate", "key");
    return new HttpsFiles(
        setting.get("certificate").readableFile(), setting.get("key").readableFile());
  }
}
