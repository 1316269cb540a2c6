package dev.insitu.replication.transfer;

import dev.insitu.replication.peers.BulkLines;
import dev.insitu.replication.peers.Call;
import dev.insitu.replication.peers.Peers;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/** The node that a snapshot comes from. */
public interface Source {
  String name();

  /** For what is small. */
  CompletableFuture<byte[]> call(Call call, byte[] body);

  BulkLines dial(int lines) throws IOException;

  static Source member(Peers peers, String name) {
    return new Source() {
      @Override
      public String name() {
        return name;
      }

      @Override
      public CompletableFuture<byte[]> call(Call call, byte[] body) {
        return peers.call(name, call, body);
      }

      @Override
      public BulkLines dial(int lines) throws IOException {
        return peers.dialBulk(name, lines);
      }
    };
  }
}
