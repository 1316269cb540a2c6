package dev.insitu.protocol.codec.link;

import static dev.insitu.protocol.codec.WireException.require;

import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.codec.WireException;
import dev.insitu.protocol.codec.coding.Coder;
import dev.insitu.protocol.codec.coding.FlagModel;
import dev.insitu.protocol.codec.coding.NumberModel;
import dev.insitu.protocol.codec.coding.SteadyModel;
import dev.insitu.protocol.codec.coding.TextModel;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.SiteCommands.Checkpoint;
import dev.insitu.protocol.message.SiteCommands.Checkpoint.OpenKey;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.zip.CRC32C;
import java.util.zip.Deflater;
import java.util.zip.DeflaterInputStream;
import java.util.zip.InflaterInputStream;

/**
 * Codes the entries of the coordinators' log for one connection between locations. On disk each
 * entry is readable alone. Here it is coded by what the entries before it have taught, and the
 * other end makes the very same bytes of it again.
 */
public final class EntryModel {
  /**
   * It holds a burst of alerts with their keys' events. A larger entry is sent as it is, since time
   * then matters more.
   */
  static final int MOST_MODELLED_BYTES = 192 << 10;

  /**
   * A long text that is new takes ten times as long to model as to copy, and shrinks by little. So
   * once an entry of this size has kept most of its bytes, a run of such entries goes as it is.
   */
  private static final int LARGE_BYTES = 16 << 10;

  private static final double POOR_SHARE = 0.45;
  private static final int UNMODELLED_RUN = 15;

  private static final int CHECKSUM_BITS = 16;
  private static final int MOST_OWNERS = 16;
  private static final Command BLANK = new Command.Trim(0);
  private static final Checkpoint BLANK_CHECKPOINT = new Checkpoint(0, 0, Map.of(), List.of());
  private static final OpenKey BLANK_KEY = new OpenKey(0, "", 0, 0);

  private enum Field {
    BYTES,
    COMMANDS,
    BEAT,
    LAGGARDS,
    LAGGARD_BEAT,
    OPEN_KEYS,
    LANE,
    OPEN_FROM,
    OPEN_SINCE,
    SEATS,
    FENCE,
    LISTED_BEFORE,
    FROM_AS_BEFORE,
    SINCE_AS_BEFORE
  }

  private enum Flag {
    MODELLED,
    RESTORED_EXACTLY,
    ALERT,
    SENT,
    CHECKPOINT,
    BLOCK,
    FENCE,
    HEARD,
    PENDING,
    COUNTED,
    LISTED_BEFORE,
    OUTLINE,
    DEFLATED
  }

  private final Coder coder;
  private final KindBytes meter;
  private final NumberModel numbers;
  private final FlagModel flags;
  private final TextModel names;
  private final TextModel keys;
  private final AlertModel alerts;
  private final SteadyModel alertSeats;
  private final Lazy<SummaryModel> summaries;
  private final MarkModel marks;
  private final Lazy<BlockModel> blocks;
  private final Lazy<OutlineModel> outlines;
  private final Lazy<HeardModel> heard;
  private final Lazy<PendingModel> pending;

  /** The keys of the last checkpoints. Those that wait for a site are listed again and again. */
  private final Map<String, List<OpenKey>> listedByShards = new HashMap<>();

  private final FloodPace flood = new FloodPace();
  private int unmodelledLeft;
  private int listedPlace;
  private long lastFence;
  private long lastBeat;
  private int lastSeats;
  private OpenKey lastOpen = BLANK_KEY;

  public EntryModel(Coder coder) {
    this(coder, new KindBytes());
  }

  public EntryModel(Coder coder, KindBytes meter) {
    this.meter = meter;
    this.coder = coder;
    this.numbers = new NumberModel(coder, Field.values().length);
    this.flags = new FlagModel(coder, Flag.values().length);
    this.names = new TextModel(coder, 1);
    this.keys = new TextModel(coder, 1);
    PulledEventModel recent = new PulledEventModel(coder);
    this.alerts = new AlertModel(coder, keys, recent);
    this.alertSeats = new SteadyModel(coder, 1);
    this.summaries = new Lazy<>(() -> new SummaryModel(coder));
    this.marks = new MarkModel(coder, keys);
    this.outlines = new Lazy<>(() -> new OutlineModel(coder));
    this.heard = new Lazy<>(() -> new HeardModel(coder));
    this.pending = new Lazy<>(() -> new PendingModel(coder, keys));
    this.blocks = new Lazy<>(() -> new BlockModel(coder, marks, recent));
  }

  /** Takes any bytes, and the decoder none. */
  public byte[] code(byte[] given) {
    boolean isLarge = given.length >= LARGE_BYTES;
    boolean isSpared = isLarge && unmodelledLeft > 0;
    unmodelledLeft -= isSpared ? 1 : 0;
    List<Command> commands = isSpared ? List.of() : commandsOf(given);
    double startBits = coder.positionBits();
    boolean mayDeflate = coder.format() >= FeatureLevel.V17.linkFormat();
    boolean isOfFlood = mayDeflate && flood.isExceededBy(commands, given.length);
    if (flag(Flag.MODELLED, !commands.isEmpty() && !isOfFlood)) {
      byte[] entry =
          CommandCodec.encode(
              numbers.list(Field.COMMANDS.ordinal(), commands, BLANK, this::metered));
      if (flag(Flag.RESTORED_EXACTLY, Arrays.equals(entry, given))) {
        // Replicas that differed would be far worse than a connection that breaks.
        int checksum = checksumOf(entry);
        require(coder.raw(CHECKSUM_BITS, checksum) == checksum, "a log entry is garbled");
        if (isLarge && coder.positionBits() - startBits > POOR_SHARE * Byte.SIZE * given.length) {
          unmodelledLeft = UNMODELLED_RUN;
        }
        return entry;
      }
    }
    if (mayDeflate && flag(Flag.DEFLATED, isOfFlood)) {
      return deflated(given);
    }
    meter.add(given, given.length);
    return bytes(given);
  }

  /** It takes a quarter of the time of a model, and finds what several rules' alerts share. */
  private byte[] deflated(byte[] given) {
    int size = coder.allocate(number(Field.BYTES, 0, given.length), 1);
    require(size <= MOST_MODELLED_BYTES, "a deflated log entry is too large");
    boolean isEncoder = given.length > 0;
    Deflater fast = new Deflater(Deflater.BEST_SPEED);
    try (InputStream in = new DeflaterInputStream(new ByteArrayInputStream(given), fast, 1 << 16)) {
      byte[] packed = bytes(in.readAllBytes());
      meter.add(packed, packed.length);
      return isEncoder ? given : inflated(packed, size);
    } catch (IOException garbled) {
      throw new WireException("a deflated log entry is garbled");
    } finally {
      fast.end();
    }
  }

  private static byte[] inflated(byte[] packed, int size) throws IOException {
    try (InputStream in = new InflaterInputStream(new ByteArrayInputStream(packed))) {
      // Reading to the end has the checksum checked.
      byte[] entry = in.readNBytes(size + 1);
      require(entry.length == size, "a deflated log entry has another size");
      return entry;
    }
  }

  private Command metered(Command given) {
    double startBits = coder.positionBits();
    Command coded = command(given);
    meter.add(coded, (coder.positionBits() - startBits) / Byte.SIZE);
    return coded;
  }

  private static List<Command> commandsOf(byte[] entry) {
    try {
      return entry.length == 0 || entry.length > MOST_MODELLED_BYTES
          ? List.of()
          : CommandCodec.decode(entry);
    } catch (WireException unreadable) {
      return List.of();
    }
  }

  private static int checksumOf(byte[] entry) {
    CRC32C checksum = new CRC32C();
    checksum.update(entry);
    return (int) checksum.getValue() & (1 << CHECKSUM_BITS) - 1;
  }

  /** Other kinds than these are rare, and keep their stored form. */
  private Command command(Command given) {
    Command.Alert alert = given instanceof Command.Alert it ? it : AlertModel.BLANK;
    boolean isSummarized = alert.summary() != null;
    if (flag(Flag.ALERT, given instanceof Command.Alert && !isSummarized)) {
      return alerts.code(alert);
    } else if (flag(Flag.SENT, given instanceof Command.Sent)) {
      return marks.code(given instanceof Command.Sent sent ? sent : MarkModel.BLANK);
    } else if (flag(Flag.CHECKPOINT, given instanceof Checkpoint)) {
      return checkpoint(given instanceof Checkpoint checkpoint ? checkpoint : BLANK_CHECKPOINT);
    } else if (flag(Flag.HEARD, given instanceof Command.Heard)) {
      return heard.get().code(given instanceof Command.Heard it ? it : HeardModel.BLANK);
    } else if (flag(Flag.PENDING, given instanceof Command.Pending)) {
      return pending.get().code(given instanceof Command.Pending it ? it : PendingModel.BLANK);
    } else if (flag(Flag.COUNTED, given instanceof Command.Counted)) {
      return alerts.code(
          given instanceof Command.Counted it ? it : new Command.Counted(alert, 0, 1, List.of()));
    } else if (coder.format() >= FeatureLevel.V15.linkFormat()
        && flag(Flag.OUTLINE, given instanceof Command.Outline)) {
      return outlines.get().code(given instanceof Command.Outline it ? it : OutlineModel.BLANK);
    }
    // No command is stored in no bytes, so those can stand for the kinds that have models of their
    // own.
    boolean isModelled =
        isSummarized || given instanceof Command.Block || given instanceof Command.Fence;
    byte[] bytes = bytes(isModelled ? new byte[0] : CommandCodec.encode(List.of(given)));
    if (bytes.length == 0) {
      return modelled(given, alert);
    }
    List<Command> stored = CommandCodec.decode(bytes);
    require(stored.size() == 1, "a command is garbled");
    return stored.get(0);
  }

  private Command modelled(Command given, Command.Alert alert) {
    if (flag(Flag.BLOCK, given instanceof Command.Block)) {
      return blocks.get().code(given instanceof Command.Block block ? block : Command.Block.EMPTY);
    } else if (flag(Flag.FENCE, given instanceof Command.Fence)) {
      lastFence =
          number(
              Field.FENCE, lastFence, given instanceof Command.Fence fence ? fence.position() : 0);
      return new Command.Fence(lastFence);
    }
    return summarized(alert);
  }

  private Command.Alert summarized(Command.Alert given) {
    return alerts
        .code(given)
        .withSeats((int) alertSeats.code(0, given.seats()))
        .withSummary(
            summaries.get().code(Objects.requireNonNullElse(given.summary(), SummaryModel.BLANK)));
  }

  private Checkpoint checkpoint(Checkpoint given) {
    // As a text, an owner's set of shards is recognized when it comes again.
    String shards = names.code(0, "x" + Long.toHexString(given.shards()));
    require(shards.matches("x[0-9a-f]{1,16}"), "a set of shards is garbled");
    lastBeat = number(Field.BEAT, lastBeat, given.beat());
    lastSeats = (int) number(Field.SEATS, lastSeats, given.seats());
    Map<String, Long> laggards = new TreeMap<>();
    numbers
        .list(
            Field.LAGGARDS.ordinal(),
            List.copyOf(given.laggards().entrySet()),
            Map.entry("", 0L),
            laggard ->
                Map.entry(
                    names.code(0, laggard.getKey()),
                    number(Field.LAGGARD_BEAT, lastBeat, laggard.getValue())))
        .forEach(laggard -> laggards.put(laggard.getKey(), laggard.getValue()));
    return new Checkpoint(
        Long.parseUnsignedLong(shards.substring(1), 16),
        lastBeat,
        laggards,
        openKeys(shards, given.openKeys()),
        lastSeats);
  }

  private List<OpenKey> openKeys(String shards, List<OpenKey> given) {
    List<OpenKey> earlier = listedByShards.getOrDefault(shards, List.of());
    Map<String, Integer> places = new HashMap<>();
    for (int place = 0; place < earlier.size() && !given.isEmpty(); place++) {
      places.put(earlier.get(place).key(), place);
    }
    listedPlace = 0;
    List<OpenKey> coded =
        numbers.list(
            Field.OPEN_KEYS.ordinal(),
            given,
            BLANK_KEY,
            open ->
                earlier.isEmpty()
                    ? openKey(open)
                    : openAgain(earlier, places.getOrDefault(open.key(), -1), open));
    if (listedByShards.size() > MOST_OWNERS) {
      listedByShards.clear();
    }
    listedByShards.put(shards, coded);
    return coded;
  }

  private OpenKey openAgain(List<OpenKey> earlier, int givenPlace, OpenKey given) {
    if (!flag(
        Flag.LISTED_BEFORE, givenPlace >= 0 && earlier.get(givenPlace).lane() == given.lane())) {
      return openKey(given);
    }
    listedPlace = (int) number(Field.LISTED_BEFORE, listedPlace + 1L, givenPlace);
    require(listedPlace >= 0 && listedPlace < earlier.size(), "a key was not listed before");
    OpenKey before = earlier.get(listedPlace);
    coder.share(before.key());
    return new OpenKey(
        before.lane(),
        before.key(),
        number(Field.FROM_AS_BEFORE, before.fromMs(), given.fromMs()),
        number(Field.SINCE_AS_BEFORE, before.sinceBeat(), given.sinceBeat()));
  }

  private OpenKey openKey(OpenKey given) {
    lastOpen =
        new OpenKey(
            (int) number(Field.LANE, lastOpen.lane(), given.lane()),
            keys.code(0, given.key()),
            number(Field.OPEN_FROM, lastOpen.fromMs(), given.fromMs()),
            number(Field.OPEN_SINCE, lastBeat, given.sinceBeat()));
    return lastOpen;
  }

  private byte[] bytes(byte[] given) {
    return coder.bytes(number(Field.BYTES, 0, given.length), given);
  }

  private boolean flag(Flag flag, boolean given) {
    return flags.code(flag.ordinal(), given);
  }

  private long number(Field field, long known, long given) {
    return numbers.near(field.ordinal(), known, given);
  }
}
