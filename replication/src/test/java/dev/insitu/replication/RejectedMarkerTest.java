package dev.insitu.replication;

import static dev.insitu.replication.Group.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.replication.disk.LogFolder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two members of a site have carried useless files past a trim, and the third sound ones. */
class RejectedMarkerTest {
  @TempDir Path root;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void bothFetchTheSoundFilesAndNoLossHasToBeAccepted(boolean rotten) throws Exception {
    try (Group group = new Group(root, 3)) {
      group.startAll();
      group.writeSeries("m0", "trimmed", 10, 1 << 20);
      long oldest = group.write("m0", "kept");
      group.assertAllHold(List.of("kept"));
      for (String name : group.names) {
        group.tape(name).carried = rotten || name.equals("m0") ? "whole" : "short";
        group.log(name).trimBefore(oldest);
        await("the marker", () -> Files.exists(carriedBy(name, oldest)));
        await(
            "a trim",
            () -> Files.notExists(root.resolve(name + "/raft/segment-000000000000000001")));
      }

      for (String name : group.except("m0")) {
        if (!rotten) {
          group.log(name).rejectSnapshot();
        }
        group.stop(name);
        Files.writeString(carriedBy(name, oldest), "short");
      }
      group.start("m1");
      group.start("m2");

      group.assertAllHold(List.of("kept"));
      for (String name : group.names) {
        assertThat(group.tape(name).carried).isEqualTo("whole");
        assertThat(group.tape(name).beforeGenerations).isEmpty();
      }
    }
  }

  private Path carriedBy(String name, long oldest) {
    return new LogFolder(root.resolve(name))
        .snapshots()
        .resolve("snapshot_" + (oldest - 1) + "/carried");
  }
}
