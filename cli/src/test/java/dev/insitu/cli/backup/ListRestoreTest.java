package dev.insitu.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.insitu.api.backup.BackupReader;
import dev.insitu.api.backup.BackupWriter;
import dev.insitu.casework.backup.SplitCases;
import dev.insitu.cli.client.Nodes;
import dev.insitu.ingest.file.FileForm;
import dev.insitu.ingest.file.Lines;
import dev.insitu.ingest.file.TableFile;
import dev.insitu.protocol.list.Change;
import dev.insitu.protocol.list.ChangeWriter;
import dev.insitu.protocol.proto.BackupHead;
import dev.insitu.protocol.proto.BackupPiece;
import dev.insitu.protocol.proto.SavedList;
import dev.insitu.rules.Script;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ListRestoreTest {
  private static final int ROWS = 2_000;
  private static final String TABLE =
      IntStream.range(0, 40)
          .mapToObj("a_long_name_of_column_%d INT DEFAULT 0"::formatted)
          .collect(Collectors.joining(", ", "CREATE TABLE wide (id TEXT PRIMARY KEY, ", ")"));

  @TempDir Path folder;
  private final List<String> warnings = new ArrayList<>();

  /** As JSON, each row takes 1,100 bytes, so a million would not fit into an upload. */
  @Test
  void aWideTableIsSentInNoMoreBytesThanItsCsvTakes() throws Exception {
    Path body = folder.resolve("body");

    assertThat(restore(body, 200)).isEqualTo("restored");

    assertThat(Files.size(body)).isLessThan(ROWS * 86L);
    List<String> keys = new ArrayList<>();
    TableFile.read(
        Lines.open(body),
        Script.parseTable(TABLE),
        FileForm.OF_TABLE,
        note -> {},
        (row, values, line) -> keys.add(row.text()));
    assertThat(keys).hasSize(ROWS);
  }

  @Test
  void aRefusalIsReportedAndEndsNothing() throws Exception {
    assertThat(restore(folder.resolve("body"), 413)).isEqualTo("refused");
    assertThat(warnings).containsExactly("warning: wide is refused: too large");
  }

  private String restore(Path body, int putStatus) throws Exception {
    HttpServer coordinator =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    coordinator.createContext(
        "/",
        call -> {
          byte[] sent = call.getRequestBody().readAllBytes();
          if (call.getRequestMethod().equals("PUT")) {
            Files.write(body, sent);
          }
          byte[] answer =
              "{\"now\": 9000, \"detail\": \"too large\", \"standing\": \"older\"}".getBytes(UTF_8);
          call.sendResponseHeaders(
              call.getRequestMethod().equals("PUT") ? putStatus : 200, answer.length);
          call.getResponseBody().write(answer);
          call.close();
        });
    coordinator.start();
    BackupHead head = BackupHead.newBuilder().setLevel(15).addTables(TABLE).build();
    ChangeWriter rows = new ChangeWriter();
    IntStream.range(ROWS, 2 * ROWS).forEach(row -> rows.add(Change.of("+" + row, true)));
    SavedList saved =
        SavedList.newBuilder().setName("wide").setChanges(rows.toBytes()).setLast(true).build();
    Path backup =
        Files.write(
            folder.resolve("backup"),
            new BackupWriter().encode(BackupPiece.newBuilder().setHead(head).build()));
    String url = "http://localhost:" + coordinator.getAddress().getPort();

    try (BackupReader reader = new BackupReader(backup)) {
      RestoreSteps steps =
          new RestoreSteps(new Nodes(List.of(url), "token", null), head, new SplitCases());
      return ListRestore.run(steps, saved, reader, false, warnings::add);
    } finally {
      coordinator.stop(0);
    }
  }
}
