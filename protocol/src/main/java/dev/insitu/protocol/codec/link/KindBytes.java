package dev.insitu.protocol.codec.link;

import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.proto.CopyPiece;
import dev.insitu.protocol.proto.SentAnswer;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.DoubleAdder;

/** Adds up encoded bytes by the kind of record, message or command. Safe for concurrent use. */
public final class KindBytes {
  /** Begins the name of each kind that the alert log's voters send each other. */
  public static final String OF_LOG = "log.";

  private final Map<Class<?>, DoubleAdder> bytes = new ConcurrentHashMap<>();

  public void add(Object encoded, double itsBytes) {
    bytes.computeIfAbsent(kindOf(encoded), unused -> new DoubleAdder()).add(itsBytes);
  }

  private static Class<?> kindOf(Object encoded) {
    if (encoded instanceof Message.Envelope it) {
      return switch (it.body().getKindCase()) {
        case COPY_PIECE, COPY_QUESTION -> CopyPiece.class;
        case SENT_ANSWER, SENT_QUESTION -> SentAnswer.class;
        default -> Message.Envelope.class;
      };
    }
    return encoded.getClass();
  }

  /** Each kind's name follows the prefix. */
  public Map<String, Long> totals(String prefix) {
    Map<String, Long> totals = new TreeMap<>();
    bytes.forEach(
        (kind, sum) ->
            totals.merge(
                prefix + (kind.isArray() ? "Plain" : kind.getSimpleName()),
                sum.longValue(),
                Long::sum));
    return totals;
  }
}
