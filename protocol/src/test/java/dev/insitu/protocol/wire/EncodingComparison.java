package dev.insitu.protocol.wire;

import dev.insitu.protocol.Message;
import dev.insitu.protocol.Statement;
import dev.insitu.protocol.Time;
import dev.insitu.rules.Value;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.zip.Deflater;

/**
 * Prints the bytes a record takes under each encoding that we considered. Needs zstd on the path.
 */
final class EncodingComparison {
  private EncodingComparison() {}

  public static void main(String[] args) throws Exception {
    Map<String, List<Message>> loads = new LinkedHashMap<>();
    SiteTraffic site = new SiteTraffic();
    Supplier<String> large = site.residents(75_000, site.anyOf(30_000_000));
    Supplier<String> small = site.residents(50, site.anyOf(20_000));
    loads.put("central 2500/beat", Samples.many(200, () -> site.pushes(2500, large)));
    loads.put("central 2/beat", Samples.many(5000, () -> site.pushes(2, small)));
    loads.put("claims 20k", Samples.many(10_000, () -> site.claims(0.03, site.anyOf(20_000))));
    loads.put("claims 50 res", Samples.many(10_000, () -> site.claims(0.03, small)));
    loads.put("claims 30M", Samples.many(10_000, () -> site.claims(0.03, site.anyOf(30_000_000))));
    loads.put("claims 30M x5", Samples.many(1000, () -> site.claims(5, site.anyOf(30_000_000))));
    loads.put("claims 30M x50", Samples.many(1000, () -> site.claims(50, site.anyOf(30_000_000))));
    loads.put("4 plans x5", Samples.many(1000, () -> site.claims(5, site.manyPlans())));
    loads.put("hex x5", Samples.many(1000, () -> site.claims(5, site.hexIds())));
    loads.put("answers", Samples.many(20, () -> site.answer(40, small.get())));
    for (var load : loads.entrySet()) {
      compare(load.getKey(), load.getValue());
    }
    for (int round = 0; round < 5; round++) {
      time(loads.get("central 2500/beat"));
    }
    System.out.printf("memory of both ends: idle %d, ", memory(List.of()));
    System.out.printf("claims %d, ", memory(loads.get("claims 20k")));
    System.out.printf("central %d%n", memory(loads.get("central 2500/beat").subList(0, 3)));
  }

  private static void compare(String name, List<Message> messages) throws Exception {
    LinkEncoder encoder = new LinkEncoder(SiteTraffic.BEAT_MS);
    Deflater deflater = new Deflater(9, true);
    byte[] buffer = new byte[1 << 20];
    double records = 0, plain = 0, columnar = 0, deflated = 0, zstd = 0, whole = 0, metered = 0;
    for (Message message : messages) {
      int bytes = encoder.encode(message).length;
      Message.Reports reports = (Message.Reports) message;
      if (reports.statements().isEmpty()) {
        continue;
      }
      records += encoder.lastRecords();
      whole += bytes;
      metered += encoder.lastRecordBytes();
      ByteWriter out = new ByteWriter();
      out.writeList(reports.statements(), statement -> Plain.writeStatement(out, statement));
      plain += out.size();
      boolean bulk = reports.statements().size() > 1000;
      List<byte[]> columns = columns(reports);
      for (int i = 0; i < columns.size(); i++) {
        columnar += columns.get(i).length;
        deflater.setInput(columns.get(i));
        // A block for each column pays only in bulk. A flush's last four bytes need not be sent.
        boolean flush = bulk || i == columns.size() - 1;
        int mode = flush ? Deflater.SYNC_FLUSH : Deflater.NO_FLUSH;
        deflated += deflater.deflate(buffer, 0, buffer.length, mode) - (flush ? 4 : 0);
        zstd += bulk && columns.get(i).length > 0 ? zstd(columns.get(i)) : 0;
      }
    }
    System.out.printf(
        "%-18s n=%6.0f plain %5.2f columns %5.2f deflate %5.2f zstd %5.2f range %5.2f (records %5.2f)%n",
        name,
        records,
        plain / records,
        columnar / records,
        deflated / records,
        zstd / records,
        whole / records,
        metered / records);
  }

  /** Knows the layout of this traffic, and leaves out every field that is constant in it. */
  private static List<byte[]> columns(Message.Reports reports) {
    List<ByteWriter> out = Samples.many(7, ByteWriter::new);
    Function<Statement, String> keyOf = statement -> ((Statement.OfKey) statement).key();
    long nowMs = reports.closedBeat() * SiteTraffic.BEAT_MS;
    long lastKey = 385_900_000_000L;
    long lastMs = nowMs;
    for (Statement s : reports.statements().stream().sorted(Comparator.comparing(keyOf)).toList()) {
      Numeral key = Numeral.parse(keyOf.apply(s));
      boolean sameKey = key != null && key.number() == lastKey;
      if (key == null) {
        out.get(0).writeString(keyOf.apply(s));
      } else {
        out.get(0).writeByte((int) (key.number() - lastKey));
        out.get(1).writeVarLong(Math.abs(key.number() - lastKey) >> 8);
        lastKey = key.number();
      }
      if (s instanceof Statement.Claim claim) {
        out.get(2).writeSignedLong((claim.fromMs() - Time.floor(nowMs)) / Time.GRAIN_MS);
      } else if (s instanceof Statement.Push push) {
        long ms = Math.abs(push.timeMs() - (sameKey ? lastMs : nowMs));
        lastMs = push.timeMs();
        out.get(3).writeByte((int) ms);
        out.get(4).writeVarLong(ms >> 8);
        out.get(5).writeVarLong(((Value.Int) push.values().get(2)).number());
        out.get(6)
            .writeVarLong(Math.round(((Value.Chance) push.values().get(3)).probability() * 1e4));
      }
    }
    return out.stream().map(ByteWriter::toByteArray).toList();
  }

  /** Less the magic number and frame header, which a stream would send once. */
  private static int zstd(byte[] column) throws IOException {
    Process zstd =
        new ProcessBuilder("zstd", "-19", "-c", "--no-check", "--zstd=wlog=17,clog=16,hlog=16")
            .start();
    try (var in = zstd.getOutputStream()) {
      in.write(column);
    }
    return zstd.getInputStream().readAllBytes().length - 6;
  }

  private static void time(List<Message> messages) {
    long start = System.nanoTime();
    List<byte[]> frames = messages.stream().map(new LinkEncoder(500)::encode).toList();
    long middle = System.nanoTime();
    frames.forEach(new LinkDecoder(500)::decode);
    double events = messages.size() * 2500e3;
    System.out.printf(
        "million events/s: encode %.2f decode %.2f%n",
        events / (middle - start), events / (System.nanoTime() - middle));
  }

  private static long memory(List<Message> messages) {
    List<Object> kept = new ArrayList<>();
    long before = used();
    for (int i = 0; i < 500; i++) {
      LinkEncoder encoder = new LinkEncoder(500);
      LinkDecoder decoder = new LinkDecoder(500);
      messages.forEach(message -> decoder.decode(encoder.encode(message)));
      kept.add(List.of(encoder, decoder));
    }
    return (used() - before) / kept.size();
  }

  private static long used() {
    System.gc();
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }
}
