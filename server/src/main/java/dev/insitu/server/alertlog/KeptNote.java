package dev.insitu.server.alertlog;

import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.proto.LogNote;
import dev.insitu.protocol.proto.MessageBody;
import java.util.Optional;

/** What a site's member keeps for the {@link RebootCheck}. It must not outlive the process. */
public final class KeptNote {
  private LogNote kept = LogNote.getDefaultInstance();

  /** Keeps a note, or answers a question. */
  public Optional<Message> receive(LogNote note) {
    if (!note.hasIndex()) {
      return Optional.of(messageOf(kept));
    }
    kept = note;
    return Optional.empty();
  }

  static Message messageOf(LogNote note) {
    return new Message.Envelope(MessageBody.newBuilder().setLogNote(note).build());
  }
}
