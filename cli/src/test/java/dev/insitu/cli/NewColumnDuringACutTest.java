package dev.insitu.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.testing.KnownBug;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

@Tag("slow")
@Timeout(300)
class NewColumnDuringACutTest {
  private static final String STREAM = "CREATE STREAM pay (card TEXT%s);";

  @Test
  @ExpectedToFail(
      value = "a sender that asks only the site takes the column for one that the stream lacks",
      withExceptions = KnownBug.class)
  void aFileThatIsSentAgainAfterTheCutHasItsValuesSaved(@TempDir Path root) throws Exception {
    TestCluster cluster = TestCluster.up(root, 1, STREAM.formatted(""));
    try {
      cluster.processes().cut("s0");
      cluster.run("streams", "put", cluster.file("pay.sql", STREAM.formatted(", shop TEXT NULL")));
      Object file =
          cluster.file("pay.csv", "time,card,shop\n" + System.currentTimeMillis() + ",c,kiosk\n");
      cluster.attempt("send", "--site=s0", file);
      cluster.processes().heal("s0");
      TestCluster.await(() -> cluster.node("s0a").get("/v1/streams").toString().contains("shop"));
      cluster.run("send", "--site=s0", file);

      String saved = cluster.node("s0a").get("/v1/streams/pay/events").toString();
      assertThat(saved).containsOnlyOnce("\"card\"");
      KnownBug.breaks(() -> assertThat(saved).contains("kiosk"));
    } finally {
      cluster.processes().close();
    }
  }
}
