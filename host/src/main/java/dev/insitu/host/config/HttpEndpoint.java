package dev.insitu.host.config;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Another system that a connector calls over HTTP.
 *
 * @param token what it presents there as {@code Authorization: Bearer}
 * @param authority in PEM, the only certificates that the other's may be signed by
 */
public record HttpEndpoint(URI url, Optional<String> token, Optional<String> authority) {
  private static final Pattern CERTIFICATE =
      Pattern.compile("-----BEGIN CERTIFICATE-----[^-]+-----END CERTIFICATE-----");

  static HttpEndpoint read(Setting setting, boolean readsFiles) {
    return new HttpEndpoint(
        url(setting.get("url")),
        setting.find("token").map(HttpEndpoint::token),
        setting.find("authority").map(it -> authority(it, readsFiles)));
  }

  /** The header for the token, or else for the user and password of the URL. */
  public Optional<String> authorization() {
    return token
        .map(it -> "Bearer " + it)
        .or(
            () ->
                Optional.ofNullable(url.getUserInfo())
                    .map(user -> (user.contains(":") ? user : user + ":").getBytes(UTF_8))
                    .map(pair -> "Basic " + Base64.getEncoder().encodeToString(pair)));
  }

  /** Puts the authority itself in place of its path. */
  void inline(ObjectNode settings) {
    authority.ifPresent(text -> settings.put("authority", text));
  }

  /** All of a URL but its host is often a secret. */
  void hide(ObjectNode settings) {
    boolean isBare = url.toString().replaceFirst("/$", "").equals(origin());
    settings.put("url", isBare ? url.toString() : origin() + "/" + ConnectorSettings.HIDDEN);
    token.ifPresent(any -> settings.put("token", ConnectorSettings.HIDDEN));
  }

  public String origin() {
    return url.getScheme() + "://" + url.getHost() + (url.getPort() < 0 ? "" : ":" + url.getPort());
  }

  /** Those of {@link #authority}. */
  public List<? extends Certificate> trusted() throws CertificateException {
    return certificatesIn(authority.orElse(""));
  }

  private static List<? extends Certificate> certificatesIn(String pem)
      throws CertificateException {
    return List.copyOf(
        CertificateFactory.getInstance("X.509")
            .generateCertificates(new ByteArrayInputStream(pem.getBytes(UTF_8))));
  }

  /** It keeps only the certificates, since a file may hold a key beside them. */
  private static String authority(Setting setting, boolean readsFiles) {
    try {
      String text =
          readsFiles && !setting.text().contains("-----BEGIN")
              ? Files.readString(setting.readableFile(), ISO_8859_1)
              : setting.text();
      String pem =
          CERTIFICATE
              .matcher(text)
              .results()
              .map(found -> found.group() + "\n")
              .collect(Collectors.joining());
      if (certificatesIn(pem).isEmpty()) {
        throw new CertificateException();
      }
      return pem;
    } catch (IOException | CertificateException unfit) {
      throw setting.mistake(
          "this holds no certificate", "give one in PEM, from -----BEGIN CERTIFICATE----- on");
    }
  }

  private static URI url(Setting setting) {
    String text = setting.text();
    try {
      return HttpRequest.newBuilder(URI.create(text)).build().uri();
    } catch (IllegalArgumentException malformed) {
      throw setting.mistake(
          "this is not a URL", Urls.adviceFor(text).orElse("write https://host/path"));
    }
  }

  private static String token(Setting setting) {
    if (!setting.text().matches("[!-~]+")) {
      throw setting.mistake("a header can't hold this token", "use ASCII, without spaces");
    }
    return setting.text();
  }

  @Override
  public String toString() {
    return origin();
  }
}
