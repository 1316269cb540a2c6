package dev.insitu.protocol.codec.link;

import static dev.insitu.protocol.codec.WireException.require;

import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.codec.coding.Coder;
import dev.insitu.protocol.codec.coding.DoubleModel;
import dev.insitu.protocol.codec.coding.FlagModel;
import dev.insitu.protocol.codec.coding.NumberModel;
import dev.insitu.protocol.codec.coding.SteadyModel;
import dev.insitu.protocol.codec.coding.TextModel;
import dev.insitu.protocol.message.AlertCommands.Alert;
import dev.insitu.protocol.message.AlertCommands.CountedEvent;
import dev.insitu.protocol.message.AlertCommands.Exhibit;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Statement;
import dev.insitu.rules.Event;
import dev.insitu.rules.Value;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Codes an alert with its evidence, whose columns are learned as those of pushed events are. */
final class AlertModel {
  static final Alert BLANK = new Alert(false, "", 0, "", "", 0, 0, 0, 0, List.of(), List.of());

  private static final Exhibit BLANK_EXHIBIT = new Exhibit(0, new Event(0, "", List.of()));
  private static final Command.InBlocks BLANK_REFERENCE = new Command.InBlocks("", 0, 0, 0);

  /** Columns past this many share the last one's odds. */
  private static final int MAX_COLUMNS = 32;

  private static final int VALUE_BYTES = 32;

  // These bound what a peer can make this end remember.
  private static final int MAX_SITES = 4096;
  private static final int MAX_NAME_CHARS = 64;

  private enum Field {
    AS_OF,
    END,
    RAISED,
    UNHEARD,
    EXHIBITS,
    LAST_TIME,
    EARLIER_TIME,
    SEQ,
    PART,
    COUNTED,
    FIRST_TIME,
    LATER_TIME,
    SAVED_BEAT,
    AMONG_COUNTED,
    SEQ_AS_SENT,
    REFERENCES,
    FIRST_SEQ,
    REFERRED
  }

  private final Coder coder;
  private final FlagModel isRevision;
  private final FlagModel isAsCounted;
  private final FlagModel isKey;
  private final NumberModel numbers;
  private final SteadyModel versions;
  private final SteadyModel widths;
  private final DoubleModel probabilities;
  private final TextModel rules;
  private final TextModel streams;
  private final TextModel sites;
  private final SiteListModel unheard;
  private final TextModel keys;
  private final PulledEventModel recent;
  private final List<ColumnModel> columns = new ArrayList<>();

  /** Those of the counted events that are no exhibits. */
  private final List<ColumnModel> bareColumns = new ArrayList<>();

  private final Map<String, Numbering> numberings = new HashMap<>();
  private final FlagModel hasSeq;
  private final SteadyModel beatsMs;
  private long asOfMs;

  /**
   * The exhibits among the counted events that were coded last, which their alert is about to show.
   */
  private List<Exhibit> counted = List.of();

  /** Their window, which that alert mostly repeats. */
  private @Nullable Alert countedWindow;

  /** The time of the exhibit that was coded last, and how many of this alert's have been. */
  private long laterMs;

  private int exhibitsCoded;

  AlertModel(Coder coder, TextModel keys, PulledEventModel recent) {
    this.recent = recent;
    this.coder = coder;
    this.keys = keys;
    this.hasSeq = new FlagModel(coder, 1);
    this.beatsMs = new SteadyModel(coder, 1);
    this.isRevision = new FlagModel(coder, 1);
    this.isAsCounted = new FlagModel(coder, 1);
    this.isKey = new FlagModel(coder, MAX_COLUMNS);
    this.numbers = new NumberModel(coder, Field.values().length);
    this.versions = new SteadyModel(coder, 1);
    this.widths = new SteadyModel(coder, 1);
    this.probabilities = new DoubleModel(coder);
    this.rules = new TextModel(coder, 1);
    this.streams = new TextModel(coder, 1);
    this.sites = new TextModel(coder, 1);
    this.unheard = new SiteListModel(coder, sites);
  }

  Alert code(Alert given) {
    Alert window = countedWindow;
    countedWindow = null;
    if (window != null && isAsCounted.code(0, window.equals(with(given, List.of())))) {
      coder.share(window.key());
      coder.allocate(window.unheard().size(), VALUE_BYTES);
      return with(window, evidence(new Value.Text(window.key()), window.endMs(), given.evidence()));
    }
    String key = keys.code(0, given.key());
    asOfMs = number(Field.AS_OF, asOfMs, given.asOfMs());
    long endMs = number(Field.END, asOfMs, given.endMs());
    return new Alert(
        isRevision.code(0, given.revision()),
        rules.code(0, given.rule()),
        (int) versions.code(0, given.version()),
        streams.code(0, given.stream()),
        key,
        endMs,
        probabilities.code(given.probability()),
        asOfMs,
        number(Field.RAISED, asOfMs, given.raisedAtMs()),
        unheard.code(
            numbers.code(Field.UNHEARD.ordinal(), given.unheard().size()), given.unheard()),
        evidence(new Value.Text(key), endMs, given.evidence()));
  }

  /** Only what this class codes. */
  private static Alert with(Alert of, List<Exhibit> evidence) {
    return new Alert(
        of.revision(),
        of.rule(),
        of.version(),
        of.stream(),
        of.key(),
        of.endMs(),
        of.probability(),
        of.asOfMs(),
        of.raisedAtMs(),
        of.unheard(),
        evidence);
  }

  Command.Counted code(Command.Counted given) {
    Alert window = code(given.window());
    countedWindow = coder.format() < FeatureLevel.V15.linkFormat() ? null : with(window, List.of());
    long part = number(Field.PART, 0, given.part());
    long parts = number(Field.PART, part + 1, given.parts());
    long lastBeat = given.events().stream().mapToLong(CountedEvent::savedBeat).reduce(1, Math::max);
    long beatMs = Math.max(1, beatsMs.code(0, Math.round((double) window.asOfMs() / lastBeat)));
    laterMs = window.endMs();
    exhibitsCoded = 0;
    Value key = new Value.Text(window.key());
    List<CountedEvent> events =
        numbers.list(
            Field.COUNTED.ordinal(),
            given.events(),
            new CountedEvent(0, 0, BLANK_EXHIBIT.event()),
            one -> counted(key, beatMs, one));
    counted =
        events.stream()
            .filter(one -> one.seq() >= 0)
            .map(one -> new Exhibit(one.seq(), one.event()))
            .toList();
    List<Command.InBlocks> inBlocks =
        coder.format() < FeatureLevel.V15.linkFormat()
            ? List.of()
            : numbers.list(
                Field.REFERENCES.ordinal(),
                given.inBlocks(),
                BLANK_REFERENCE,
                one -> reference(window.endMs(), one));
    return new Command.Counted(window, (int) part, (int) parts, events, inBlocks);
  }

  private Command.InBlocks reference(long endMs, Command.InBlocks given) {
    String site = sites.code(0, given.site());
    Numbering known = numberings.get(site);
    return new Command.InBlocks(
        site,
        number(Field.FIRST_SEQ, known == null ? 0 : known.guessSeq(endMs), given.firstSeq()),
        (int) number(Field.REFERRED, 0, given.count()),
        (int) coder.raw(Integer.SIZE, given.checksum()));
  }

  private CountedEvent counted(Value key, long beatMs, CountedEvent given) {
    Command.SentEvent sent =
        recent.code(
            PulledEventModel.Use.COUNTED, given.event(), it -> it.event().equals(given.event()));
    Field time = exhibitsCoded++ == 0 ? Field.FIRST_TIME : Field.LATER_TIME;
    laterMs = sent != null ? sent.event().time() : number(time, laterMs, given.event().time());
    String site = sent != null ? sent.event().site() : sites.code(0, given.event().site());
    boolean isExhibit = hasSeq.code(0, given.seq() != Statement.Push.NO_SEQ);
    return new CountedEvent(
        isExhibit ? countedSeq(sent, site, given.seq()) : Statement.Push.NO_SEQ,
        number(Field.SAVED_BEAT, laterMs / beatMs + 1, given.savedBeat()),
        sent != null
            ? sent.event()
            : new Event(
                laterMs,
                site,
                values(isExhibit ? columns : bareColumns, key, given.event().values())));
  }

  private long countedSeq(Command.@Nullable SentEvent sent, String site, long given) {
    return sent != null && coder.format() >= FeatureLevel.V15.linkFormat()
        ? number(Field.SEQ_AS_SENT, sent.seq(), given)
        : seq(site, laterMs, given);
  }

  /** The latest event comes first, since it mostly is the window's end. */
  private List<Exhibit> evidence(Value key, long endMs, List<Exhibit> given) {
    laterMs = endMs;
    exhibitsCoded = 0;
    List<Exhibit> shown =
        reversed(
            numbers.list(
                Field.EXHIBITS.ordinal(),
                reversed(given),
                BLANK_EXHIBIT,
                exhibit -> exhibit(key, exhibit)));
    counted = List.of();
    return shown;
  }

  private Exhibit exhibit(Value key, Exhibit given) {
    if (!counted.isEmpty()) {
      long place = number(Field.AMONG_COUNTED, counted.size() - 1L, counted.lastIndexOf(given));
      require(place < counted.size(), "an exhibit was not counted");
      if (place >= 0) {
        Exhibit found = counted.get((int) place);
        counted = counted.subList(0, (int) place);
        return found;
      }
    }
    Field time = exhibitsCoded++ == 0 ? Field.LAST_TIME : Field.EARLIER_TIME;
    laterMs = number(time, laterMs, given.event().time());
    String site = sites.code(0, given.event().site());
    return new Exhibit(
        seq(site, laterMs, given.seq()),
        new Event(laterMs, site, values(columns, key, given.event().values())));
  }

  private long seq(String site, long timeMs, long given) {
    Numbering known = numberings.get(site);
    long seq = number(Field.SEQ, known == null ? 0 : known.guessSeq(timeMs), given);
    if (known != null) {
      numberings.put(site, known.with(timeMs, seq));
    } else if (numberings.size() < MAX_SITES && site.length() <= MAX_NAME_CHARS) {
      numberings.put(site, new Numbering(timeMs, seq, timeMs, seq));
    }
    return seq;
  }

  private List<Value> values(List<ColumnModel> columns, Value key, List<Value> given) {
    int width = coder.allocate(widths.code(0, given.size()), VALUE_BYTES);
    List<Value> values = new ArrayList<>(width);
    for (int i = 0; i < width; i++) {
      Value value = i < given.size() ? given.get(i) : Value.ABSENT;
      int column = Math.min(i, MAX_COLUMNS - 1);
      if (column == columns.size()) {
        columns.add(new ColumnModel(coder));
      }
      values.add(isKey.code(column, value.equals(key)) ? key : columns.get(column).code(value));
    }
    return values;
  }

  private long number(Field field, long known, long given) {
    return numbers.near(field.ordinal(), known, given);
  }

  private static <T> List<T> reversed(List<T> items) {
    List<T> reversed = new ArrayList<>(items);
    Collections.reverse(reversed);
    return reversed;
  }
}
