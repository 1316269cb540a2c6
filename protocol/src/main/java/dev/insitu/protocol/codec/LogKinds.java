package dev.insitu.protocol.codec;

import dev.insitu.protocol.message.Command;
import java.util.List;

/** The stored forms of the {@code LogCommands}. */
final class LogKinds {
  static final List<CommandKind<?>> ALL =
      List.of(
          CommandKind.of(
              40,
              Command.Restored.class,
              (out, restored) -> {
                out.writeVarLong(restored.lastIndex());
                out.writeVarLong(restored.generation());
                out.time(restored.atMs());
              },
              in -> new Command.Restored(in.readVarLong(), in.readVarLong(), in.time())),
          CommandKind.of(
              41,
              Command.Secret.class,
              (out, secret) -> {
                out.writeSignedLong(secret.high());
                out.writeSignedLong(secret.low());
              },
              in -> new Command.Secret(in.readSignedLong(), in.readSignedLong())),
          CommandKind.of(
              42,
              Command.Witnessed.class,
              (out, witnessed) -> {
                out.writeSignedLong(witnessed.offset());
                out.writeSignedLong(witnessed.checksum());
                out.time(witnessed.atMs());
              },
              in -> new Command.Witnessed(in.readSignedLong(), in.readSignedLong(), in.time())),
          CommandKind.of(
              9,
              Command.Posted.class,
              (out, posted) -> {
                out.writeVarLong(posted.count());
                out.writeVarLong(posted.refused().size());
                posted.refused().forEach(out::writeVarLong);
              },
              in -> new Command.Posted(in.readVarLong(), in.readList(in::readVarLong))),
          CommandKind.of(
              20,
              Command.Trim.class,
              (out, trim) -> out.writeVarLong(trim.firstOffset()),
              in -> new Command.Trim(in.readVarLong())));

  private LogKinds() {}
}
