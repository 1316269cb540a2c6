package dev.insitu.site.lane;

import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.proto.MessageBody;
import dev.insitu.protocol.proto.RejectedEvents;
import dev.insitu.protocol.proto.Rejections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * The pushed events for which no {@link RejectingColumns} will do, with the rules that reject them.
 * The leader tells its gateway, beside the reports.
 */
public final class NamedRejections {
  /** A line carries that in a moment. Further events hold their windows, as without this word. */
  private static final int MOST_BYTES = 16 << 10;

  private static final int GROUP_BYTES = 16;
  private static final int EVENT_BYTES = 3;

  private record Group(List<Long> rules, boolean keptLong, long grainMs) {}

  private final Map<Group, SortedSet<Long>> seqs = new LinkedHashMap<>();
  private int bytes;

  void add(List<Long> rules, boolean keptLong, long timeMs, long publicSeq) {
    if (!rules.isEmpty() && bytes < MOST_BYTES) {
      Group group = new Group(rules, keptLong, Time.floor(timeMs));
      bytes +=
          EVENT_BYTES + (seqs.containsKey(group) ? 0 : GROUP_BYTES + Long.BYTES * rules.size());
      seqs.computeIfAbsent(group, unused -> new TreeSet<>()).add(publicSeq);
    }
  }

  /** What has been added since the last call. */
  public Optional<Message> take() {
    if (seqs.isEmpty()) {
      return Optional.empty();
    }
    Rejections.Builder word = Rejections.newBuilder();
    seqs.forEach(
        (group, own) -> {
          RejectedEvents.Builder events =
              RejectedEvents.newBuilder()
                  .addAllRules(group.rules())
                  .setKeptLong(group.keptLong())
                  .setGrainMs(group.grainMs());
          long last = 0;
          for (long seq : own) {
            events.addSeqSteps(seq - last);
            last = seq;
          }
          word.addGroups(events);
        });
    seqs.clear();
    bytes = 0;
    return Optional.of(new Message.Envelope(MessageBody.newBuilder().setRejections(word).build()));
  }
}
