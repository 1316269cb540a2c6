package dev.insitu.alertlog.store;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.codec.Protos;
import dev.insitu.protocol.message.Command;
import java.util.ArrayList;
import java.util.List;

/** Makes the maps of one state machine, and loads them all. A map's name is part of its rows. */
public final class StateMaps {
  private final List<StateMap<?>> maps = new ArrayList<>();

  /** A map of rows in protobuf, which can gain fields. */
  public <M extends MessageLite> StateMap<M> ofRows(String name, Parser<M> parser) {
    return add(new StateMap<M>(name, MessageLite::toByteArray, row -> Protos.parse(parser, row)));
  }

  /** A map of the commands that are still in force. */
  public <C extends Command> StateMap<C> ofCommands(String name, Class<C> type) {
    return add(
        new StateMap<C>(
            name,
            command -> CommandCodec.encode(List.of(command)),
            row -> type.cast(CommandCodec.decode(row).get(0))));
  }

  public void load(KeyValueStore store) {
    maps.forEach(map -> map.load(store));
  }

  private <T> StateMap<T> add(StateMap<T> map) {
    maps.add(map);
    return map;
  }
}
