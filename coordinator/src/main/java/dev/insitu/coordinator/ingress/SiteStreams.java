package dev.insitu.coordinator.ingress;

import dev.insitu.coordinator.evaluation.SitePosition;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.coordinator.state.SiteIds;
import dev.insitu.protocol.Message;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An owner's place in every site's reports. */
public final class SiteStreams {
  private final List<SiteStream> all;
  private final @Nullable SiteStream[] bySeat;

  private List<String> unheard = List.of();

  public SiteStreams(SiteIds sites) {
    this.all = sites.all().stream().map(SiteStream::new).toList();
    this.bySeat = new SiteStream[sites.seats()];
    all.forEach(stream -> bySeat[stream.site.seat()] = stream);
  }

  /** The sites that verdicts leave out. */
  public List<String> unheard() {
    return unheard;
  }

  /** The last beat that every heard site has closed, and no later than the given one. */
  long watermark(long beat) {
    for (SiteStream stream : all) {
      beat = stream.heard ? Math.min(beat, stream.closedBeat) : beat;
    }
    return beat;
  }

  /** What a checkpoint that is taken now can say of the sites: a beat, and those that lag it. */
  public Map.Entry<Long, List<Message.Checkpoint.Laggard>> completeBeats(long nowBeat) {
    long beat =
        all.stream()
            .filter(stream -> stream.heard && stream.isComplete())
            .mapToLong(SiteStream::completeBeat)
            .reduce(nowBeat, Math::min);
    return Map.entry(
        beat,
        all.stream()
            .filter(stream -> stream.completeBeat() < beat)
            .map(
                stream -> new Message.Checkpoint.Laggard(stream.site.name(), stream.completeBeat()))
            .toList());
  }

  List<SiteStream> all() {
    return all;
  }

  SiteStream of(SiteId site) {
    return Objects.requireNonNull(bySeat[site.seat()]);
  }

  /** Indexed by seat. Nobody asks for the seat of a site that has left. */
  List<SitePosition> positions() {
    SitePosition[] positions = new SitePosition[bySeat.length];
    all.forEach(stream -> positions[stream.site.seat()] = stream.position());
    return Arrays.asList(positions);
  }

  void setHeard(SiteStream stream, boolean heard, long nowMs) {
    stream.heard = heard;
    stream.changedMs = nowMs;
    unheard = all.stream().filter(one -> !one.heard).map(one -> one.site.name()).toList();
  }
}
