package dev.insitu.server.connect;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.insitu.alertlog.change.ConnectorRows;
import dev.insitu.host.Folders;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.proto.StoredConnector;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One coordinator and two sites, whose members keep real files. */
class DepositorTest implements Depositor.Coordinator {
  private static final StoredConnector IN_FILE =
      row("desk", "old", 9_000).toBuilder().setFromFile(true).build();

  @TempDir Path root;
  private final Set<String> away = new HashSet<>();
  private final byte[] secret = new byte[32];
  private List<StoredConnector> log = List.of();
  private Depositor depositor = new Depositor(this);
  private long nowMs;
  private int messages;

  @Test
  void aPutAndADeletionOutdoTheFilesAfterALoss() {
    StoredConnector copy = row("copy", "topic", 9_000).toBuilder().setSubject("t").build();
    List<StoredConnector> before =
        List.of(
            copy.toBuilder().setName("another").build(), row("copy", "", 1), row("desk", "new", 2));
    set(before);

    lose(IN_FILE, copy.toBuilder().setFromFile(true).build());
    pass(1_000);

    assertThat(log).isEqualTo(before);
  }

  @Test
  void aSiteThatMissedAChangeDoesNotUndoIt() {
    set(List.of(row("desk", "first", 1)));
    away.addAll(sites().get(0).members());
    set(List.of(row("desk", "second", 2)));
    away.clear();

    lose();
    pass(1_000);

    assertThat(log).containsExactly(row("desk", "second", 2));
  }

  @Test
  void aChangeSinceTheLossHolds() {
    set(List.of(row("desk", "first", 1), row("other", "kept", 1)));

    lose(row("desk", "later", 5));
    pass(1_000);

    assertThat(log).containsExactly(row("desk", "later", 5), row("other", "kept", 1));
  }

  @Test
  void connectorsRestUntilTheSitesHaveAnsweredOrAreGivenUp() {
    set(List.of(row("desk", "new", 2)));
    sites().forEach(site -> away.addAll(site.members()));
    lose(IN_FILE);
    assertThat(depositor.isAwaited(Time.MIN_TIME, nowMs)).as("a plain start").isFalse();
    pass(60_000);
    assertThat(depositor.isAwaited(nowMs, nowMs)).isTrue();

    away.removeAll(sites().get(0).members());
    pass(2_000);
    assertThat(depositor.isAwaited(0, nowMs)).isTrue();
    assertThat(depositor.isAwaited(0, nowMs + Depositor.PATIENCE_MS)).isFalse();

    away.retainAll(List.of("s1a"));
    pass(2_000);
    assertThat(depositor.isAwaited(nowMs, nowMs)).isFalse();
  }

  @Test
  void whatAnotherKeyHasSealedIsReplaced() {
    set(List.of(row("desk", "foreign", 2)));
    secret[0]++;

    lose(IN_FILE);
    pass(1_000);
    assertThat(log).containsExactly(IN_FILE);

    lose();
    pass(1_000);
    assertThat(log).containsExactly(IN_FILE);
  }

  @Test
  void membersWithNewDisksGetItAgainAndLittleIsSentMeanwhile() throws IOException {
    set(List.of(row("desk", "new", 2)));
    Folders.delete(root.resolve("members"));
    messages = 0;
    pass(Depositor.CHECK_MS / 2);
    assertThat(messages).isZero();

    pass(Depositor.CHECK_MS / 2);
    lose();
    pass(1_000);

    assertThat(log).containsExactly(row("desk", "new", 2));
  }

  private static StoredConnector row(String name, String settings, long atMs) {
    return StoredConnector.newBuilder()
        .setName(name)
        .setSettings(settings)
        .setChangedMs(atMs)
        .build();
  }

  private void set(List<StoredConnector> rows) {
    log = rows;
    pass(1_000);
  }

  private void lose(StoredConnector... left) {
    log = List.of(left);
    depositor = new Depositor(this);
  }

  private void pass(long spanMs) {
    for (long endMs = nowMs + spanMs; nowMs < endMs; nowMs += 200) {
      depositor.poll(nowMs);
    }
  }

  @Override
  public List<Topology.Group> sites() {
    return Stream.of("s0", "s1")
        .map(site -> new Topology.Group(site, List.of(site + "a", site + "b", site + "c")))
        .toList();
  }

  @Override
  public List<StoredConnector> rows() {
    return log;
  }

  @Override
  public Seal seal() {
    return new Seal(secret);
  }

  @Override
  public void send(String member, ByteString sealed) {
    messages++;
    if (!away.contains(member)) {
      DepositKeeper keeper = new DepositKeeper(root.resolve("members").resolve(member));
      depositor.receive(member, keeper.exchange("c0", sealed), nowMs);
    }
  }

  /** The log judges each offer by itself, in the order given. */
  @Override
  public CompletableFuture<?> log(List<StoredConnector> offers) {
    offers.forEach(offer -> log = new ArrayList<>(ConnectorRows.merged(log, List.of(offer))));
    return CompletableFuture.completedFuture(true);
  }
}
