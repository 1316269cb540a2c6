package dev.insitu.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.host.Reloaded;
import dev.insitu.host.config.Authority;
import dev.insitu.host.config.TlsFiles;
import dev.insitu.protocol.catalog.CatalogDelta;
import dev.insitu.protocol.catalog.LaneSpec;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.codec.ByteReader;
import dev.insitu.protocol.codec.ByteWriter;
import dev.insitu.protocol.codec.Plain;
import dev.insitu.protocol.codec.link.LinkContext;
import dev.insitu.protocol.codec.link.LinkDecoder;
import dev.insitu.protocol.codec.link.LinkEncoder;
import dev.insitu.protocol.codec.link.RecordObserver;
import dev.insitu.protocol.message.Message;
import dev.insitu.rules.Script;
import dev.insitu.testing.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class CertifiedCatalogsTest {
  private static final Topology TOPOLOGY =
      new Topology(
          List.of(new Topology.Group("s0", List.of("s0a", "s0b", "s0c"))),
          List.of(new Topology.Group("west", List.of("c0", "c1", "c2"))),
          500);

  private static final String RULE =
      "CREATE RULE r ON calls WITHIN 1 MINUTES HAVING COUNT(*) >= 5;";

  private static final Message.Catalog CATALOG =
      new Message.Catalog(
          7,
          1_000,
          List.of(Script.parseStream("CREATE STREAM calls (caller TEXT DEFAULT 'it''s')")),
          List.of(
              new LaneSpec(
                  0,
                  Plan.ADAPTIVE,
                  List.of(
                      new LaneSpec.Member(0, RULE, 1, 0, Time.MIN_TIME, Time.MAX_TIME, false)))));

  @TempDir Path folder;
  private Authority authority;
  private CertifiedCatalogs judge;

  @BeforeEach
  void issueCertificates() throws IOException {
    authority = new Authority(folder.resolve("authority.pem"));
    judge = signer(authority, "c1");
  }

  @Test
  void aCoordinatorsSignatureSurvivesTheWayToASiteAndBack() throws IOException {
    Message.Catalog delta = CatalogDelta.of(signer(authority, "c0").sign(CATALOG), CATALOG);
    ByteWriter log = new ByteWriter();
    Plain.writeCatalog(log, CatalogDelta.apply(overALink(delta), CATALOG).orElseThrow());

    assertThat(judge.isGenuine(overALink(Plain.readCatalog(new ByteReader(log.toByteArray())))))
        .isTrue();
  }

  @Test
  void aCoordinatorThatHasSinceBeenRemovedIsBelieved() throws IOException {
    assertThat(judge.isGenuine(signer(authority, "c9").sign(CATALOG))).isTrue();
  }

  @Test
  void nobodyElseIsBelieved() throws IOException {
    Authority foreign = new Authority(folder.resolve("foreign.pem"));

    assertThat(judge.isGenuine(signer(authority, "s0a").sign(CATALOG))).isFalse();
    assertThat(judge.isGenuine(signer(authority, "removed1a").sign(CATALOG))).isFalse();
    assertThat(judge.isGenuine(signer(foreign, "c0").sign(CATALOG))).isFalse();
    for (String signature : List.of("", " ", "a b", "? ?", "AAAA AAAA")) {
      assertThat(judge.isGenuine(CATALOG.signed(signature))).isFalse();
    }
  }

  @Test
  void aSignatureLapsesWithItsAuthority() throws IOException {
    Authority earlier = new Authority(folder.resolve("earlier.pem"));
    String old = signer(earlier, "c0").sign(CATALOG).signature();
    CoordinatorSignatures now =
        new CoordinatorSignatures(authority.issue("c2", folder), () -> TOPOLOGY);

    assertThat(now.hasLapsed(old)).isTrue();
    assertThat(now.hasLapsed(judge.sign(CATALOG).signature())).isFalse();
  }

  @Test
  void aRunningCoordinatorSignsUnderTheAuthorityThatItsFilesHaveNow() throws IOException {
    TlsFiles files = new Authority(folder.resolve("earlier.pem")).issue("c0", folder);
    try (Reloaded<CoordinatorSignatures> followed =
        CoordinatorSignatures.follow(files, () -> TOPOLOGY)) {
      CertifiedCatalogs running = new CertifiedCatalogs(followed);
      String old = running.sign(CATALOG).signature();
      assertThat(judge.isGenuine(CATALOG.signed(old))).isFalse();

      Files.copy(
          authority.issue("c0", folder).authority(),
          files.authority(),
          StandardCopyOption.REPLACE_EXISTING);
      followed.poll();

      assertThat(judge.isGenuine(running.sign(CATALOG))).isTrue();
      assertThat(followed.get().hasLapsed(old)).isTrue();
    }
  }

  @Test
  @ExpectedToFail(
      value = "Without its log, nothing tells the retired authority from a foreign one.",
      withExceptions = KnownBug.class)
  void aCoordinatorThatStartsAnewBelievesWhatItSignedBeforeTheAuthorityChanged()
      throws IOException {
    CertifiedCatalogs before = signer(new Authority(folder.resolve("earlier.pem")), "c0");
    Message.Catalog atASite = before.sign(CATALOG);
    assertThat(before.isGenuine(atASite)).isTrue();

    CertifiedCatalogs after = signer(authority, "c0");

    KnownBug.breaks(() -> assertThat(after.isGenuine(atASite)).isTrue());
  }

  @Test
  void aSignatureCoversEveryField() {
    String signature = judge.sign(CATALOG).signature();

    assertThat(
            List.of(
                new Message.Catalog(8, 1_000, CATALOG.streams(), CATALOG.lanes()),
                new Message.Catalog(7, 1_001, CATALOG.streams(), CATALOG.lanes()),
                new Message.Catalog(7, 1_000, List.of(), CATALOG.lanes()),
                new Message.Catalog(7, 1_000, CATALOG.streams(), List.of())))
        .noneMatch(changed -> judge.isGenuine(changed.signed(signature)));
  }

  private CertifiedCatalogs signer(Authority issuer, String node) throws IOException {
    CoordinatorSignatures signatures =
        new CoordinatorSignatures(issuer.issue(node, folder), () -> TOPOLOGY);
    return new CertifiedCatalogs(() -> signatures);
  }

  private static Message.Catalog overALink(Message.Catalog catalog) {
    byte[] bytes = new LinkEncoder(500, new LinkContext(), RecordObserver.NONE).encode(catalog);
    return (Message.Catalog) new LinkDecoder(500, new LinkContext()).decode(bytes);
  }
}
