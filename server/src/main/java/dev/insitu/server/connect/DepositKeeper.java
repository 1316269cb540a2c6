package dev.insitu.server.connect;

import com.google.protobuf.ByteString;
import dev.insitu.protocol.proto.ConnectorDeposits;
import java.nio.file.Path;

/** A member's side of the {@link Depositor}. It can't read what it keeps. */
final class DepositKeeper {
  private final CheckedFile<ConnectorDeposits> file;

  DepositKeeper(Path folder) {
    file = new CheckedFile<>(folder, "connector-deposits", ConnectorDeposits.parser());
  }

  /** Keeps these bytes unless there are none, and returns what its disk has of that coordinator. */
  ByteString exchange(String coordinator, ByteString sealed) {
    ConnectorDeposits kept = file.read().orElse(ConnectorDeposits.getDefaultInstance());
    return !sealed.isEmpty() && file.write(kept.toBuilder().putSealed(coordinator, sealed).build())
        ? sealed
        : kept.getSealedOrDefault(coordinator, ByteString.EMPTY);
  }
}
