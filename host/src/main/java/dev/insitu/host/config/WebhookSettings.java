package dev.insitu.host.config;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Where a coordinator posts the alerts.
 *
 * @param name what its progress is kept under. It is empty for the setting {@code webhook}.
 * @param token what it presents there as {@code Authorization: Bearer}
 * @param fromOldest whether it also gets the records that were raised before it was set
 * @param authority in PEM, the only certificates that the receiver's may be signed by
 * @param mostAtOnce how many records of different keys may be on their way
 */
public record WebhookSettings(
    URI url,
    Optional<String> token,
    String name,
    AlertChoice choice,
    boolean fromOldest,
    Optional<String> authority,
    int mostAtOnce) {
  static final List<String> FIELDS =
      List.of("url", "token", "rules", "minSeverity", "from", "authority", "atOnce");

  private static final Pattern CERTIFICATE =
      Pattern.compile("-----BEGIN CERTIFICATE-----[^-]+-----END CERTIFICATE-----");
  private static final int USUAL_AT_ONCE = 16;
  private static final int MOST_AT_ONCE = 64;

  public WebhookSettings(
      URI url, Optional<String> token, String name, AlertChoice choice, boolean fromOldest) {
    this(url, token, name, choice, fromOldest, Optional.empty(), USUAL_AT_ONCE);
  }

  static WebhookSettings read(Setting setting, String name, boolean readsFiles) {
    return new WebhookSettings(
        url(setting.get("url")),
        setting.find("token").map(WebhookSettings::token),
        name,
        AlertChoice.read(setting),
        setting.find("from").map(WebhookSettings::isOldest).orElse(false),
        setting.find("authority").map(it -> authority(it, readsFiles)),
        setting.find("atOnce").map(it -> it.integer(1, MOST_AT_ONCE)).orElse(USUAL_AT_ONCE));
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

  private static boolean isOldest(Setting from) {
    if (!from.text().matches("oldest|now")) {
      throw from.mistake("this is no place to start", "write oldest or now");
    }
    return from.text().equals("oldest");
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

  /** Names only the host, as the rest of a webhook's URL is often its password. */
  @Override
  public String toString() {
    return "the webhook at " + url.getHost();
  }
}
