package dev.insitu.coordinator.shard;

import com.google.protobuf.ByteString;
import dev.insitu.protocol.proto.CopiedKeys;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/** The keys of a piece of a copy, as they cross the link. */
final class DeflatedKeys {
  private DeflatedKeys() {}

  static ByteString of(List<CopiedKeys> runs) {
    ByteString.Output bytes = ByteString.newOutput();
    if (!runs.isEmpty()) {
      Deflater deflater = new Deflater(Deflater.BEST_SPEED);
      try (OutputStream out = new DeflaterOutputStream(bytes, deflater)) {
        for (CopiedKeys run : runs) {
          run.writeDelimitedTo(out);
        }
      } catch (IOException impossible) {
        throw new UncheckedIOException(impossible);
      } finally {
        deflater.end();
      }
    }
    return bytes.toByteString();
  }

  static List<CopiedKeys> read(ByteString bytes) {
    List<CopiedKeys> runs = new ArrayList<>();
    if (!bytes.isEmpty()) {
      try (InputStream in = new InflaterInputStream(bytes.newInput())) {
        for (CopiedKeys run; (run = CopiedKeys.parseDelimitedFrom(in)) != null; ) {
          runs.add(run);
        }
      } catch (IOException damaged) {
        throw new UncheckedIOException(damaged);
      }
    }
    return runs;
  }
}
