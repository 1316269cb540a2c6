package dev.insitu.api.routes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.insitu.api.http.HttpLimits;
import dev.insitu.api.http.HttpServer;
import dev.insitu.host.config.Address;
import dev.insitu.host.config.Deployment;
import dev.insitu.host.config.DeploymentFolder;
import dev.insitu.host.config.HostList;
import dev.insitu.host.config.NodeConfig;
import dev.insitu.host.config.Right;
import dev.insitu.protocol.catalog.Plan;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.SSLSession;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Servers with the tokens and certificates that a real deployment gets. */
class AccessTest {
  private static DeploymentFolder folder;
  private static HttpServer site;
  private static HttpServer coordinator;
  private static HttpClient client;

  @BeforeAll
  static void deploy(@TempDir Path root) throws Exception {
    String list = "site s0 127.0.0.1 b c\nteam west 127.0.0.1";
    HostList hosts = new HostList(Files.writeString(root.resolve("hosts"), list));
    Path rules = Files.writeString(root.resolve("my.sql"), "");
    folder = new DeploymentFolder(root);
    folder.createGuarded(rules, Plan.EVEN, hosts.topology(500, 0), hosts.addresses());
    site = Api.forSite(settings("s0a"), new FakeSite());
    coordinator = Api.forCoordinator(settings("c0"), new FakeCoordinator());
    client = trusting(folder.httpsAuthority());
  }

  @AfterAll
  static void stop() {
    site.close();
    coordinator.close();
  }

  @ParameterizedTest
  @CsvSource({
    "POST, /v1/streams/calls/events, INGEST",
    "GET, /v1/streams/calls/events, READ",
    "GET, /metrics, READ",
    "GET, /v1/alerts, READ",
    "GET, /v1/pending, READ",
    "GET, /v1/rules, READ",
    "GET, /v1/rules/r/keys/k, READ",
    "PUT, /v1/rules/r, ADMINISTER",
    "DELETE, /v1/rules/r, ADMINISTER"
  })
  void aRouteRefusesNoTokenAndTheWrongRole(String method, String path, Right needed)
      throws Exception {
    assertThat(status(method, path, "")).isEqualTo(401);
    for (Right right : Right.DEPLOYED) {
      int status = status(method, path, token(right));
      if (right == needed || right == Right.ADMINISTER) {
        assertThat(status).isNotIn(401, 403);
      } else {
        assertThat(status).isEqualTo(403);
      }
    }
  }

  @Test
  @Timeout(120)
  void aRenewedCertificateIsServedAtOnceAndTrustedUnderTheOldAuthorityAndTheNew(@TempDir Path kept)
      throws Exception {
    Path oldAuthority = Files.copy(folder.httpsAuthority(), kept.resolve("old.pem"));
    Instant before = servedExpiry(oldAuthority);
    folder.renew(List.of("c0"), Deployment.read(folder.deploymentFile()));
    while (servedExpiry(oldAuthority).equals(before)) {
      Thread.sleep(250);
    }
    assertThat(servedExpiry(folder.httpsAuthority())).isAfter(before);
    assertThat(Files.readString(folder.httpsAuthority()))
        .isNotEqualTo(Files.readString(oldAuthority));
  }

  private static Instant servedExpiry(Path authority) throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(
                URI.create("https://127.0.0.1:" + coordinator.address().getPort() + "/ready"))
            .build();
    SSLSession session =
        trusting(authority)
            .send(request, HttpResponse.BodyHandlers.discarding())
            .sslSession()
            .orElseThrow();
    return ((X509Certificate) session.getPeerCertificates()[0]).getNotAfter().toInstant();
  }

  @Test
  void theCertificatesHaveWhatStrictClientsDemand() throws Exception {
    X509Certificate authority = certificateIn(folder.httpsAuthority());
    X509Certificate served =
        certificateIn(NodeConfig.read(folder.nodeFile("c0")).https().orElseThrow().certificate());
    byte[] subjectKeyId = authority.getExtensionValue("2.5.29.14");
    int keyCertSign = 5;

    assertThat(subjectKeyId).isNotNull();
    assertThat(authority.getKeyUsage()[keyCertSign]).isTrue();
    assertThat(served.getExtensionValue("2.5.29.35"))
        .as("the authority's key id")
        .endsWith(Arrays.copyOfRange(subjectKeyId, 4, subjectKeyId.length));
  }

  private static X509Certificate certificateIn(Path file) throws Exception {
    try (InputStream pem = Files.newInputStream(file)) {
      return (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(pem);
    }
  }

  @Test
  void aBatchWithABadTokenCountsUnderItsRoute() throws Exception {
    assertThat(status("POST", "/v1/streams/calls/events", "revoked")).isEqualTo(401);
    HttpRequest metrics =
        request(site, "127.0.0.1", "/metrics")
            .header("Authorization", "Bearer " + token(Right.READ))
            .build();

    assertThat(client.send(metrics, HttpResponse.BodyHandlers.ofString()).body())
        .contains("route=\"POST /v1/streams/{stream}/events\",status=\"401\"");
  }

  @Test
  void whatAMachineHoldsOpensNothing() throws Exception {
    for (String written : NodeConfig.read(folder.nodeFile("s0a")).tokens().written()) {
      assertThat(status("GET", "/metrics", written)).isEqualTo(401);
    }
  }

  @Test
  void anOversizedRequestIsRefused() throws Exception {
    HttpRequest.Builder request =
        request(site, "127.0.0.1", "/v1/streams/calls/events")
            .header("Authorization", "Bearer " + token(Right.INGEST))
            .POST(
                HttpRequest.BodyPublishers.ofByteArray(
                    new byte[HttpLimits.DEFAULT.bodyBytes() + 1]));
    assertThat(send(client, request)).isEqualTo(413);
  }

  @Test
  void plainHttpGetsNoAnswer() throws IOException {
    try (Socket socket = new TestClient(site).open("GET /ready HTTP/1.1\r\nHost: node\r\n\r\n")) {
      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8)).doesNotContain("HTTP");
    }
  }

  @Test
  void theCertificateNamesItsHostAndIsNoPassToTheLinks() throws Exception {
    HttpClient peer = trusting(folder.root().resolve("authority.pem"));
    assertThatThrownBy(() -> send(peer, request(site, "127.0.0.1", "/ready")))
        .isInstanceOf(SSLHandshakeException.class);
    assertThatThrownBy(() -> send(client, request(site, "localhost", "/ready")))
        .isInstanceOf(SSLHandshakeException.class);
  }

  private static int status(String method, String path, String token) throws Exception {
    HttpRequest.Builder request =
        request(path.contains("streams") ? site : coordinator, "127.0.0.1", path)
            .method(method, HttpRequest.BodyPublishers.noBody());
    return send(
        client, token.isEmpty() ? request : request.header("Authorization", "Bearer " + token));
  }

  private static HttpRequest.Builder request(HttpServer server, String host, String path) {
    return HttpRequest.newBuilder(
        URI.create("https://" + host + ":" + server.address().getPort() + path));
  }

  private static int send(HttpClient by, HttpRequest.Builder request) throws Exception {
    return by.send(request.build(), HttpResponse.BodyHandlers.discarding()).statusCode();
  }

  private static String token(Right right) throws IOException {
    return Files.readString(folder.vault().tokenFile(right)).strip();
  }

  private static HttpServer.Settings settings(String node) throws IOException {
    NodeConfig config = NodeConfig.read(folder.nodeFile(node));
    return new HttpServer.Settings(
        Address.loopback(0).resolve(), config.tokens(), config.https(), HttpLimits.DEFAULT);
  }

  private static HttpClient trusting(Path authority) throws Exception {
    KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
    trusted.load(null, null);
    trusted.setCertificateEntry(
        "authority",
        CertificateFactory.getInstance("X.509")
            .generateCertificate(new ByteArrayInputStream(Files.readAllBytes(authority))));
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(trusted);
    SSLContext tls = SSLContext.getInstance("TLS");
    tls.init(null, trust.getTrustManagers(), null);
    return HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).sslContext(tls).build();
  }
}
