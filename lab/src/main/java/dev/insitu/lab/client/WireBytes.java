package dev.insitu.lab.client;

import dev.insitu.protocol.codec.link.KindBytes;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.proto.CopyPiece;
import dev.insitu.protocol.proto.SentAnswer;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The bytes that crossed between places in some span, and the payloads among them by kind. */
public record WireBytes(
    long events, long onLines, long betweenLocations, Map<String, Long> payloads) {
  /** Per 1,000 events. Smaller kinds count as headers. */
  private static final double LEAST_SHOWN = 0.5;

  public String describeLines() {
    return describe(onLines, false);
  }

  public String describeLocations() {
    return describe(betweenLocations, true);
  }

  private String describe(long wireBytes, boolean ofLocations) {
    Map<String, Long> parts = new HashMap<>(payloads);
    parts
        .entrySet()
        .removeIf(
            part ->
                isBetweenLocations(part.getKey()) != ofLocations
                    || per1000(part.getValue()) < LEAST_SHOWN);
    parts.put("headers", wireBytes - parts.values().stream().reduce(0L, Long::sum));
    return parts.entrySet().stream()
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .map(
            part ->
                String.format(
                    Locale.ROOT,
                    "%s %.1f",
                    part.getKey().replace(KindBytes.OF_LOG, ""),
                    per1000(part.getValue())))
        .collect(
            Collectors.joining(", ", String.format(Locale.ROOT, "%.1f: ", per1000(wireBytes)), ""));
  }

  private static boolean isBetweenLocations(String kind) {
    return kind.startsWith(KindBytes.OF_LOG)
        || Stream.concat(
                Stream.of(Message.Fed.class, SentAnswer.class, CopyPiece.class),
                Stream.of(Message.OfLog.class.getPermittedSubclasses()))
            .anyMatch(type -> type.getSimpleName().equals(kind));
  }

  private double per1000(long bytes) {
    return 1000.0 * bytes / Math.max(1, events);
  }
}
