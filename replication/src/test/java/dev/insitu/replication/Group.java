package dev.insitu.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.host.config.Address;
import dev.insitu.host.config.Authority;
import dev.insitu.host.config.PortBlocks;
import dev.insitu.host.config.TlsFiles;
import dev.insitu.replication.LogSettings.Profile;
import dev.insitu.replication.disk.LogFolder;
import dev.insitu.replication.election.VoteGate;
import java.io.File;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;

/** Members m0, m1, … in this process, with real disks, and a {@link Relay} for each pair. */
final class Group implements AutoCloseable {
  private static final long PATIENCE_S = 60;

  final List<String> names;
  final Map<List<String>, Relay> relays = new ConcurrentHashMap<>();
  BiConsumer<Long, String> onApply = (index, text) -> {};
  IntFunction<VoteGate> gates = VoteGate::new;
  boolean recordsRestores;
  final Authority authority;

  private final Path root;
  private final Profile profile;
  private final long roundTripMs;
  private final Map<String, InetSocketAddress> addresses = new ConcurrentHashMap<>();
  private final Map<String, RaftLog> logs = new ConcurrentHashMap<>();
  private final Map<String, Tape> tapes = new ConcurrentHashMap<>();
  private final Map<String, LogFolder> disks = new ConcurrentHashMap<>();
  private final Map<String, TlsFiles> keys = new HashMap<>();
  private final Map<String, ExecutorService> replicas = new HashMap<>();

  Group(Path root, int size) throws IOException {
    this(root, size, Profile.LOCAL, 0);
  }

  Group(Path root, int size, Profile profile, long roundTripMs) throws IOException {
    this.root = root;
    this.profile = profile;
    this.roundTripMs = roundTripMs;
    this.names = IntStream.range(0, size).mapToObj(i -> "m" + i).toList();
    this.authority = new Authority(root.resolve("ca.pem"));
    for (String name : names) {
      keys.put(name, authority.issue(name, root));
      replicas.put(name, Executors.newSingleThreadExecutor());
      giveNewAddress(name);
    }
  }

  void giveNewAddress(String name) throws IOException {
    addresses.put(name, PortBlocks.next().resolve());
    for (String caller : except(name)) {
      Relay old = relays.put(List.of(caller, name), new Relay(addresses.get(name), roundTripMs));
      if (old != null) {
        old.close();
      }
    }
  }

  LogSettings settings(String name) {
    Map<String, Supplier<Address>> members = new HashMap<>();
    members.put(name, () -> Address.loopback(addresses.get(name).getPort()));
    except(name)
        .forEach(
            other ->
                members.put(
                    other,
                    () -> Address.loopback(relays.get(List.of(name, other)).address().getPort())));
    return new LogSettings(
        name, root.resolve(name), addresses.get(name), members, keys.get(name), profile);
  }

  void start(String name) throws IOException {
    tapes.put(name, new Tape());
    tape(name).onApply = onApply;
    tape(name).recordsRestores = recordsRestores;
    disks.put(name, new LogFolder(root.resolve(name)));
    logs.put(
        name, RaftLog.open(settings(name), disks.get(name), tape(name), replicas.get(name), gates));
  }

  /** While another thread holds this object's monitor, the member's fsyncs do not return. */
  Object disk(String name) {
    return disks.get(name);
  }

  void startAll() throws Exception {
    for (String name : names) {
      start(name);
    }
    awaitCaughtUp(names);
  }

  void stop(String name) {
    logs.remove(name).close();
  }

  /** All at once, or the last to go would elect a leader meanwhile. */
  void stopAll() {
    List.copyOf(logs.keySet()).stream()
        .map(name -> CompletableFuture.runAsync(() -> stop(name), task -> new Thread(task).start()))
        .toList()
        .forEach(CompletableFuture::join);
  }

  RaftLog log(String name) {
    return logs.get(name);
  }

  Tape tape(String name) {
    return tapes.get(name);
  }

  List<String> except(String... left) {
    return names.stream().filter(name -> !List.of(left).contains(name)).toList();
  }

  String leader() throws Exception {
    return leaderAmong(names);
  }

  String leaderAmong(List<String> candidates) throws Exception {
    List<String> found = new ArrayList<>();
    await(
        "a leader",
        () -> {
          candidates.stream()
              .filter(n -> logs.containsKey(n) && tape(n).leading)
              .forEach(found::add);
          return !found.isEmpty();
        });
    return found.get(0);
  }

  void setLink(String one, String other, Relay.State state) throws IOException {
    relays.get(List.of(one, other)).set(state);
    relays.get(List.of(other, one)).set(state);
  }

  void setLinks(String name, Relay.State state) throws IOException {
    for (String other : except(name)) {
      setLink(name, other, state);
    }
  }

  long write(String via, String text) throws Exception {
    return write(via, text, text.length());
  }

  /** Appends the text, padded to a size, until that is acknowledged. Returns its index. */
  long write(String via, String text, int size) throws Exception {
    byte[] entry = Arrays.copyOf(bytes(text), size);
    List<byte[]> answer = new ArrayList<>();
    await(
        "an acknowledgement of " + text,
        () -> {
          try {
            return answer.add(log(via).append(entry).get(PATIENCE_S, TimeUnit.SECONDS));
          } catch (ExecutionException refused) {
            return false;
          }
        });
    return Long.parseLong(new String(answer.get(0), StandardCharsets.UTF_8));
  }

  List<String> writeSeries(String via, String prefix, int count, int size) throws Exception {
    List<String> texts = IntStream.range(0, count).mapToObj(i -> prefix + i).toList();
    for (String text : texts) {
      write(via, text, size);
    }
    return texts;
  }

  void awaitCaughtUp(List<String> members) throws Exception {
    await(members + " to catch up", () -> members.stream().allMatch(n -> log(n).isCaughtUp()));
  }

  /** Waits until all members say that these have lost their disks. */
  void awaitLostDisks(List<String> members) throws Exception {
    String reason = "the disks of " + String.join(" and ", members) + " are empty";
    for (String name : names) {
      await(name + " to say why", () -> log(name).unavailability().orElse("").startsWith(reason));
    }
  }

  void assertAllHold(List<String> texts) throws Exception {
    awaitCaughtUp(names);
    long last = write(names.get(0), "last");
    for (String name : names) {
      await(name + " to apply all", () -> tape(name).entries.containsKey(last));
      assertThat(tape(name).texts()).as(name).containsSubsequence(texts);
    }
  }

  void wipeDisk(String name) throws IOException {
    FileUtils.deleteDirectory(root.resolve(name).toFile());
  }

  void copyDisk(String from, String to) throws IOException {
    wipeDisk(to);
    try (Stream<Path> paths = Files.walk(root.resolve(from))) {
      for (Path path : paths.toList()) {
        Files.copy(path, root.resolve(to).resolve(root.resolve(from).relativize(path)));
      }
    }
  }

  void overwriteDisk(String from, String to) throws IOException {
    for (File file : FileUtils.listFiles(root.resolve(from).toFile(), null, true)) {
      Path target = root.resolve(to).resolve(root.resolve(from).relativize(file.toPath()));
      Files.write(target, Files.readAllBytes(file.toPath()));
    }
  }

  static byte[] bytes(String text) {
    return text.getBytes(StandardCharsets.UTF_8);
  }

  static void await(String what, Callable<Boolean> condition) throws Exception {
    long deadline = System.nanoTime() + TimeUnit.SECONDS.toNanos(PATIENCE_S);
    while (!condition.call()) {
      assertThat(System.nanoTime() < deadline).as("gave up waiting for " + what).isTrue();
      Thread.sleep(10);
    }
  }

  @Override
  public void close() throws IOException {
    stopAll();
    for (Relay relay : relays.values()) {
      relay.close();
    }
    replicas.values().forEach(ExecutorService::shutdown);
  }
}
