package dev.insitu.protocol.codec;

import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.proto.CommandBody;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Encodes one entry of the coordinators' log. An entry is readable alone, but within it a name is
 * spelled once, an exhibit leaves out its alert's key, and each time is relative to the last.
 *
 * <p>The first byte names the lowest {@link FeatureLevel} that has all of the entry's commands. The
 * form of a kind never changes. A new rare command is a {@link Command.Envelope}, and a new form of
 * a frequent one gets a new {@link CommandKind}.
 */
public final class CommandCodec {
  /** An entry of level 8 begins with a 1. */
  private static final int LEVEL_OFFSET = 7;

  private static final CommandKind<?> ENVELOPE =
      CommandKind.of(
          80,
          Command.Envelope.class,
          (out, envelope) -> {
            out.needs(
                envelope.body().hasClientChange() || envelope.body().hasDeployedTokens()
                    ? FeatureLevel.V12
                    : FeatureLevel.V9);
            out.writeBytes(envelope.body().toByteArray());
          },
          CommandCodec::readEnvelope);

  private static final List<CommandKind<?>> KINDS =
      Stream.of(
              List.<CommandKind<?>>of(ENVELOPE),
              AlertKinds.ALL,
              RuleKinds.ALL,
              SentKinds.ALL,
              SiteKinds.ALL,
              LogKinds.ALL)
          .flatMap(List::stream)
          .toList();
  private static final Map<Class<?>, List<CommandKind<?>>> BY_TYPE =
      KINDS.stream().collect(Collectors.groupingBy(CommandKind::type));
  private static final Map<Integer, CommandKind<?>> BY_TAG =
      KINDS.stream().collect(Collectors.toMap(CommandKind::tag, kind -> kind));

  private CommandCodec() {}

  public static byte[] encode(List<Command> commands) {
    EntryWriter out = new EntryWriter();
    out.writeByte(0);
    out.writeList(commands, command -> write(out, command));
    byte[] entry = out.toByteArray();
    entry[0] = (byte) (out.level.number() - LEVEL_OFFSET);
    return entry;
  }

  /**
   * Reads an entry.
   *
   * @throws UnknownFormatException if a later build may be able to read it
   * @throws WireException if no build can
   */
  public static List<Command> decode(byte[] entry) {
    EntryReader in = new EntryReader(entry);
    FeatureLevel.of(in.readByte() + LEVEL_OFFSET);
    List<Command> commands = in.readList(() -> read(in));
    if (in.hasMore()) {
      throw new UnknownFormatException("the fields that follow an entry's last command");
    }
    return commands;
  }

  private static void write(EntryWriter out, Command command) {
    for (CommandKind<?> kind : BY_TYPE.getOrDefault(command.getClass(), List.of())) {
      if (kind.writeIfItFits(out, command)) {
        return;
      }
    }
    throw new IllegalArgumentException("there is no stored form of a " + command.getClass());
  }

  private static Command read(EntryReader in) {
    int tag = in.readByte();
    CommandKind<?> kind = BY_TAG.get(tag);
    if (kind == null) {
      throw new UnknownFormatException("commands of kind " + tag);
    }
    return kind.reader().apply(in);
  }

  private static Command.Envelope readEnvelope(EntryReader in) {
    CommandBody body = Protos.parse(CommandBody.parser(), in.readBytes());
    if (body.getKindCase() == CommandBody.KindCase.KIND_NOT_SET) {
      throw new UnknownFormatException("the command " + body.getUnknownFields().asMap().keySet());
    }
    return new Command.Envelope(body);
  }
}
