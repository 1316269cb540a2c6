package dev.insitu.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.host.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Rows that were saved without ids are not saved again, before or after the site takes ids. */
class UpgradedSenderTest extends SendFixture {
  /** 0.7.0 had finished a parcel of four rows, and was killed after four of the next six. */
  private static final Path GOLDEN = Path.of("src/test/golden/follower-0.7.0");

  @ParameterizedTest
  @CsvSource({"true,true", "true,false", "false,true", "false,false"})
  void aFollowerIsUpgradedWithinAParcel(boolean takesIds, boolean hasLogOfBatches)
      throws Exception {
    site.nowMs = 1_700_000_000_000L;
    site.takesIds = takesIds;
    Output.JSON
        .readTree(GOLDEN.resolve("saved.json").toFile())
        .properties()
        .forEach(batch -> site.save(batch.getKey(), batch.getValue().asText()));
    Path progress = copyProgress();
    for (Path log : Folders.list(progress.resolve("batches"))) {
      if (!hasLogOfBatches) {
        Files.delete(log);
      }
    }
    Path file = append("a.csv", HEADER + rows(0, 12));
    watch(NEVER_SECONDS);
    assertSaved(12);

    site.takesIds = true;
    append("a.csv", rows(12, 13));
    append("a.csv.gz", gzip(Files.readString(file)));
    assertSaved(13);
    append("later.csv", HEADER + rows(3, 15));
    assertSaved(15);
    assertThat(rejects.toFile().list()).containsExactly(".insitu-watch");
  }

  @Test
  void aRowThatTheEarlierVersionSetAsideIsSavedWhenItComesAgain() throws Exception {
    site.nowMs = 1_700_000_000_000L;
    Files.delete(copyProgress().resolve("outbox"));
    Files.writeString(
        rejects.resolve("a.csv.rejects.ndjson"),
        "{\"line\":4,\"reason\":\"time is in the future\",\"row\":\"%s\"}\n"
            .formatted(rows(2, 3).strip()));
    append("again.csv", HEADER + rows(1, 3));
    watch(NEVER_SECONDS);
    awaitRound();

    assertThat(site.numbers()).filteredOn(n -> n >= 0).containsExactly(2);
  }

  private Path copyProgress() throws IOException {
    Path progress = Files.createDirectories(rejects).resolve(".insitu-watch");
    Path golden = GOLDEN.resolve("progress");
    try (Stream<Path> files = Files.walk(golden)) {
      for (Path file : files.toList()) {
        Files.copy(file, progress.resolve(golden.relativize(file)));
      }
    }
    Path outbox = progress.resolve("outbox");
    String now = "\"read_ms\":" + System.currentTimeMillis();
    Files.writeString(outbox, Files.readString(outbox).replaceFirst("\"read_ms\":\\d+", now));
    return progress;
  }

  @Test
  void aParcelThatLeftWithoutIdsIsFinishedWithout() throws Exception {
    site.takesIds = false;
    site.losesAnswers = true;
    append("a.csv", HEADER + "5,,9\n" + rows(0, 3) + (site.nowMs + 600_000) + ",,8\n");
    watch(NEVER_SECONDS);
    TestCluster.await(() -> site.numbers().size() == 3);
    stopWatching();
    site.takesIds = true;
    site.losesAnswers = false;
    watch(NEVER_SECONDS);

    assertSaved(3);
    assertThat(rejected("a.csv")).hasSize(2);
  }

  @Test
  void aGrowingFileIsSentAgainBeforeAndAfterTheUpgrade() throws IOException {
    site.takesIds = false;
    assertThat(site.send(append("a.csv", HEADER + rows(0, 6_000))).err()).contains("upgrade");
    site.send(append("a.csv", rows(6_000, 6_010)));
    site.takesIds = true;
    site.send(append("a.csv", rows(6_010, 6_020)));
    Run last = site.send("--json", append("a.csv", rows(6_020, 6_030)));

    assertThat(site.numbers()).isEqualTo(upTo(6_030));
    assertThat(last.json().get("repeats").asInt()).isEqualTo(6_020);
  }

  @Test
  void aChangedFileIsRefusedUntilTheUpgrade() throws IOException {
    site.takesIds = false;
    site.send(append("a.csv", HEADER + rows(0, 5)));
    Run again = site.send(append("b.csv", HEADER + rows(0, 1) + rows(2, 9)));

    assertThat(again.exitCode()).isEqualTo(Failures.BAD_INPUT);
    assertThat(again.err()).contains("differs", "insitu upgrade");
    assertThat(site.numbers()).isEqualTo(upTo(5));
  }
}
