package dev.insitu.protocol.codec;

import dev.insitu.protocol.message.Command;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * One stored form of a command. Once it is released, it never changes.
 *
 * @param tag the byte that it begins with
 * @param fits of the kinds of one type, the first that fits is written
 */
record CommandKind<C extends Command>(
    int tag,
    Class<C> type,
    Predicate<C> fits,
    BiConsumer<EntryWriter, C> writer,
    Function<EntryReader, C> reader) {
  static <C extends Command> CommandKind<C> of(
      int tag, Class<C> type, BiConsumer<EntryWriter, C> writer, Function<EntryReader, C> reader) {
    return of(tag, type, any -> true, writer, reader);
  }

  static <C extends Command> CommandKind<C> of(
      int tag,
      Class<C> type,
      Predicate<C> fits,
      BiConsumer<EntryWriter, C> writer,
      Function<EntryReader, C> reader) {
    return new CommandKind<>(tag, type, fits, writer, reader);
  }

  boolean writeIfItFits(EntryWriter out, Command command) {
    C own = type.cast(command);
    if (!fits.test(own)) {
      return false;
    }
    out.writeByte(tag);
    writer.accept(out, own);
    return true;
  }
}
