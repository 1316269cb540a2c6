package dev.insitu.node;

import dev.insitu.node.http.HttpServer;
import dev.insitu.node.replication.ReplicatedLog;
import dev.insitu.protocol.Message;
import java.io.IOException;

/** What makes a {@link Chassis} a site's member or a coordinator. It runs on the core thread. */
interface Role extends ReplicatedLog.Replica {
  /** Called once, on the thread that starts the node. */
  HttpServer serve(HttpServer.Settings settings) throws IOException;

  void receive(String from, Message message);

  void poll();
}
