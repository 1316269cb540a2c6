package dev.insitu.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.host.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A writer appends pieces of any size while its file is copied, renamed, compressed, truncated and
 * exported again or sent by hand, the stream gains columns, and the sender is stopped at any point.
 */
class WatchPropertyTest extends SendFixture {
  private final List<String> bad = new ArrayList<>();
  private int good;
  private int names;
  private String name = "calls";
  private String body = "";
  private String unwritten = HEADER;

  static IntStream seeds() {
    return IntStream.rangeClosed(1, Integer.getInteger("watch.seeds", 2));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void eachRowIsSavedOnceOrSetAsideOnce(int seed) throws Exception {
    play(seed, false);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void soItIsIfTheFileIsAlsoSentByHand(int seed) throws Exception {
    play(seed, true);
  }

  private void play(int seed, boolean alsoByHand) throws Exception {
    Random random = new Random(seed);
    Random operator = new Random(-seed);
    watch(NEVER_SECONDS);
    for (int step = 0; step < 60; step++) {
      addRows(random);
      write(1 + random.nextInt(unwritten.length()));
      if (alsoByHand && operator.nextInt(6) == 0) {
        sendByHand(operator.nextBoolean(), operator.nextBoolean());
      }
      disturb(random);
      if (random.nextInt(3) == 0) {
        awaitRound();
      }
    }
    write(unwritten.length());
    watch(1);
    awaitRound();
    append("settles-last", HEADER + rows(good, ++good).strip());

    assertSaved(good);
    List<String> setAside = new ArrayList<>();
    for (Path file : Folders.list(rejects)) {
      if (file.toString().endsWith(".ndjson")) {
        new Run(0, Files.readString(file), "")
            .lines()
            .forEach(it -> setAside.add(it.get("row").asText()));
      }
    }
    assertThat(setAside).containsExactlyInAnyOrderElementsOf(bad);
  }

  private void addRows(Random random) {
    int first = good;
    good += 1 + random.nextInt(5);
    unwritten += rows(first, good);
    if (random.nextInt(4) == 0) {
      bad.add(site.nowMs + ",,x" + good);
      unwritten += bad.get(bad.size() - 1) + "\n";
    }
  }

  private void write(int characters) throws IOException {
    append(name, unwritten.substring(0, characters));
    body += unwritten.substring(0, characters);
    unwritten = unwritten.substring(characters);
  }

  private void disturb(Random random) throws Exception {
    Path file = in.resolve(name);
    String other = "calls" + names++;
    switch (random.nextInt(10)) {
      case 0 -> Files.copy(file, in.resolve(other));
      case 1 -> {
        Files.move(file, in.resolve(other));
        name = other;
      }
      case 2 -> {
        append(other, gzip(finishFile()));
        Files.delete(file);
      }
      case 3 -> {
        append(other, finishFile());
        Files.writeString(file, "");
      }
      case 4 -> {
        String title = ("Export " + names + "\n").repeat(random.nextInt(3));
        Files.move(append("draft.tmp", title + body), file, StandardCopyOption.ATOMIC_MOVE);
      }
      case 5 -> site.addColumn("added" + names);
      case 6 -> watch(NEVER_SECONDS);
      default -> {}
    }
  }

  private void sendByHand(boolean isStopped, boolean isCopy) throws Exception {
    if (isStopped) {
      stopWatching();
    }
    write(unwritten.length());
    Path file = in.resolve(name);
    site.send(
        "--rejects",
        folder.resolve("by-hand"),
        isCopy ? Files.copy(file, folder.resolve("copy" + names++)) : file);
    if (isStopped) {
      watch(NEVER_SECONDS);
    }
  }

  private String finishFile() throws IOException {
    write(unwritten.length());
    body = "";
    unwritten = HEADER;
    return Files.readString(in.resolve(name));
  }
}
