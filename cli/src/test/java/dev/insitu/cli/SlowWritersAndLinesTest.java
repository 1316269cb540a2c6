package dev.insitu.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.ServerSocket;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * How long a row takes to be written, or a batch to be sent, decides nothing about what is saved.
 */
class SlowWritersAndLinesTest extends SendFixture {
  @Test
  @Tag("slow")
  void batchesShrinkUntilTheirLineCarriesThemInTime() throws Exception {
    site.mostBytesInTime = 150_000;
    try (ServerSocket dead = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      // So many that the last try of a call is at one of them.
      site.otherMembers = (",http://localhost:" + dead.getLocalPort()).repeat(12);
    }

    Run run = site.send("--json", append("a.csv", HEADER + rows(0, 5_000)));
    assertThat(run.exitCode()).isZero();
    assertThat(run.json().at("/saved/s0").asInt()).isEqualTo(5_000);
    assertThat(site.numbers()).isEqualTo(upTo(5_000));
  }

  @Test
  void aLongRowOfManyLinesIsAwaited() throws Exception {
    watch(NEVER_SECONDS);
    append("a.csv", "n,other\n0,x\n1,\"" + "a line of a note\n".repeat(400));
    assertSaved(1);
    append("a.csv", "its end\"\n");
    awaitRound();

    assertThat(rejects.resolve("a.csv.rejects.ndjson")).doesNotExist();
    assertSaved(2);
  }

  @Test
  void aStrayQuoteHoldsUpFewRows() throws Exception {
    watch(NEVER_SECONDS);
    append("a.csv", HEADER + rows(0, 1) + site.nowMs + ",\"stray,9\n" + rows(1, 400));

    assertSaved(400);
    assertThat(rejected("a.csv")).hasSize(1);
  }
}
