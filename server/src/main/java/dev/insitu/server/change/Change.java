package dev.insitu.server.change;

import com.google.protobuf.MessageLite;
import dev.insitu.api.http.Problem;
import dev.insitu.api.routes.Act;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.proto.ChangeOutcome;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Function;

/**
 * What a request asks of the log, which applies all of it or nothing.
 *
 * @param content what the client has asked for, in a form that is the same for every try
 * @param acts what the audit trail gets if the change is made
 * @param explain words the refusals that these commands' guards can give
 */
public record Change(
    String content,
    List<Command> commands,
    List<Act> acts,
    Function<ChangeOutcome, Problem> explain) {
  /** A message as a part of a change's content. */
  public static String contentOf(MessageLite message) {
    return HexFormat.of().formatHex(message.toByteArray());
  }
}
