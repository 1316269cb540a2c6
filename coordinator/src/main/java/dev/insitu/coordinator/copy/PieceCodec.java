package dev.insitu.coordinator.copy;

import com.google.protobuf.ByteString;
import dev.insitu.coordinator.state.PackedKeyModel;
import dev.insitu.protocol.codec.ByteReader;
import dev.insitu.protocol.codec.ByteWriter;
import dev.insitu.protocol.codec.coding.RangeDecoder;
import dev.insitu.protocol.codec.coding.RangeEncoder;
import dev.insitu.protocol.codec.link.LinkEncoder;
import dev.insitu.protocol.proto.CopiedKeys;
import dev.insitu.protocol.proto.CopyPiece;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/**
 * The keys of a piece of a copy, as they cross to another location. Each lane's packed keys come
 * first, and are coded together. The rest is rare, and is only deflated.
 */
final class PieceCodec {
  private PieceCodec() {}

  static CopyPiece encode(CopyPiece piece, int beatMs) {
    return piece.toBuilder().clearRuns().setKeys(encode(piece.getRunsList(), beatMs)).build();
  }

  static CopyPiece decode(CopyPiece piece) {
    return piece.toBuilder().clearKeys().addAllRuns(decode(piece.getKeys())).build();
  }

  private static ByteString encode(List<CopiedKeys> runs, int beatMs) {
    if (runs.isEmpty()) {
      return ByteString.EMPTY;
    }
    Map<Integer, List<byte[]>> byLane = new TreeMap<>();
    List<CopiedKeys> others = new ArrayList<>();
    for (CopiedKeys run : runs) {
      if (run.getPacked().isEmpty()) {
        others.add(run);
      }
      for (ByteReader in = new ByteReader(run.getPacked().toByteArray()); in.hasMore(); ) {
        byLane.computeIfAbsent(run.getLane(), unused -> new ArrayList<>()).add(in.readBytes());
      }
    }
    ByteWriter out = new ByteWriter();
    out.writeVarLong(beatMs);
    out.writeList(
        byLane.entrySet(),
        lane -> {
          RangeEncoder coder = new RangeEncoder(LinkEncoder.VERSION);
          coder.begin();
          new PackedKeyModel(coder, beatMs).code(lane.getValue());
          out.writeVarLong(lane.getKey());
          out.writeBytes(coder.finish());
        });
    return ByteString.copyFrom(out.toByteArray()).concat(deflate(others));
  }

  private static List<CopiedKeys> decode(ByteString bytes) {
    List<CopiedKeys> runs = new ArrayList<>();
    if (!bytes.isEmpty()) {
      ByteReader in = new ByteReader(bytes.toByteArray());
      int beatMs = in.readVarInt();
      runs.addAll(in.readList(() -> decodeLane(in.readVarInt(), in.readBytes(), beatMs)));
      runs.addAll(inflate(bytes.substring(in.position())));
    }
    return runs;
  }

  private static CopiedKeys decodeLane(int lane, byte[] coded, int beatMs) {
    RangeDecoder coder = new RangeDecoder(LinkEncoder.VERSION);
    coder.begin(coded);
    ByteWriter packed = new ByteWriter();
    new PackedKeyModel(coder, beatMs).code(List.of()).forEach(packed::writeBytes);
    coder.finish();
    return CopiedKeys.newBuilder()
        .setLane(lane)
        .setPacked(ByteString.copyFrom(packed.toByteArray()))
        .build();
  }

  private static ByteString deflate(List<CopiedKeys> runs) {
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

  private static List<CopiedKeys> inflate(ByteString bytes) {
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
