import com.google.protobuf.Message;
import dev.insitu.alertlog.AlertLogStateMachine;
import dev.insitu.alertlog.TestLog;
import dev.insitu.alertlog.store.InMemoryStore;
import dev.insitu.alertlog.store.KeyValueStore;
import dev.insitu.casework.Casework;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.codec.ByteReader;
import dev.insitu.protocol.codec.ByteWriter;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.codec.WireException;
import dev.insitu.protocol.message.Command;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.zip.CRC32C;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;

/**
 * Replays recorded logs, and packs them with their rows' checksums for ReleasedEntriesTest. Of each
 * test class it keeps the longest few, and any other that has a command or a field which those
 * lack.
 *
 * <p>Arguments: the folder of the logs, the folder for the archive, and how many are a few.
 */
class PackEntries {
  public static void main(String[] arguments) throws IOException {
    File[] files = new File(arguments[0]).listFiles();
    Arrays.sort(files, Comparator.comparingLong(File::length).reversed());
    Path archive = Path.of(arguments[1], "entries-" + FeatureLevel.NEWEST.number() + ".zip");
    int few = Integer.parseInt(arguments[2]);
    Map<String, Integer> kept = new HashMap<>();
    Set<String> forms = new HashSet<>();
    try (ZipOutputStream zip =
        new ZipOutputStream(Files.newOutputStream(archive, StandardOpenOption.CREATE_NEW))) {
      for (File file : files) {
        String test = file.getName().split("\\.")[0];
        ByteReader log = new ByteReader(Files.readAllBytes(file.toPath()));
        List<byte[]> entries = new ArrayList<>();
        while (log.hasMore()) {
          entries.add(log.readBytes());
        }
        try {
          Set<String> own = formsOf(test, entries);
          if (kept.getOrDefault(test, 0) >= few && forms.containsAll(own)) {
            continue;
          }
          Optional<byte[]> packed = pack(entries);
          if (packed.isPresent()) {
            forms.addAll(own);
            zip.putNextEntry(new ZipEntry(test + "." + kept.merge(test, 1, Integer::sum)));
            zip.write(packed.get());
          }
        } catch (WireException planted) {
          System.out.println("left out a log of " + test + ": " + planted);
        }
      }
    }
    System.out.println(archive + ": " + kept);
  }

  /** Empty if the log stays at a lower level. */
  private static Optional<byte[]> pack(List<byte[]> entries) {
    KeyValueStore store = new InMemoryStore();
    AlertLogStateMachine state = Casework.openLog(TestLog.TOPOLOGY, store);
    entries.forEach(entry -> state.apply(state.appliedIndex() + 1, entry));
    if (state.catalog().level() != FeatureLevel.NEWEST) {
      return Optional.empty();
    }
    ByteWriter out = new ByteWriter();
    out.writeList(entries, out::writeBytes);
    for (KeyValueStore.Table table : KeyValueStore.Table.values()) {
      out.writeString(table.name());
      out.writeLong(checksum(store, table));
    }
    return Optional.of(out.toByteArray());
  }

  /** The classes of a log's commands, and the protobuf fields that they set. */
  private static Set<String> formsOf(String test, List<byte[]> entries) {
    Set<String> forms = new HashSet<>();
    for (byte[] entry : entries) {
      for (Command command : CommandCodec.decode(entry)) {
        forms.add(test + command.getClass());
        if (command instanceof Command.Envelope envelope) {
          addFields(test, envelope.body(), forms);
        }
      }
    }
    return forms;
  }

  private static void addFields(String path, Object value, Set<String> forms) {
    forms.add(path);
    if (value instanceof Message message) {
      message
          .getAllFields()
          .forEach((field, it) -> addFields(path + "." + field.getName(), it, forms));
    } else if (value instanceof List<?> items) {
      items.forEach(it -> addFields(path, it, forms));
    }
  }

  private static long checksum(KeyValueStore store, KeyValueStore.Table table) {
    byte[] end = new byte[64];
    Arrays.fill(end, (byte) 0xFF);
    CRC32C checksum = new CRC32C();
    store.scan(
        table,
        new byte[0],
        end,
        (key, value) -> {
          checksum.update(key);
          checksum.update(value);
          return true;
        });
    return checksum.getValue();
  }
}
