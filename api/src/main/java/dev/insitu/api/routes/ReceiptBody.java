package dev.insitu.api.routes;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.insitu.api.http.Reply;
import dev.insitu.ingest.Json;
import dev.insitu.ingest.Rejections;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Iterator;
import java.util.Map;

/**
 * A receipt that ends with its rejected rows, a part at a time. Those may take forty times as much
 * as their batch, so no more of them is held than a connection is about to send.
 */
final class ReceiptBody implements Iterator<byte[]> {
  private static final int PART_BYTES = 16 << 10;

  /** About what it holds besides the packed rows. */
  private static final int OWN_BYTES = 96 << 10;

  private final ByteArrayOutputStream part = new ByteArrayOutputStream();
  private final JsonGenerator json = Json.generator(part);
  private final Iterator<Rejections.Row> rows;
  private Json.Fields head;

  private ReceiptBody(Json.Fields fields, Rejections rejected) {
    rows = rejected.iterator();
    head =
        out -> {
          out.writeStartObject();
          fields.write(out);
          out.writeArrayFieldStart("rejected");
        };
  }

  /** It goes through all rows once, to learn the length. */
  static Reply reply(Json.Fields fields, Rejections rejected, Map<String, String> headers) {
    ReceiptBody parts = new ReceiptBody(fields, rejected);
    byte[] first = parts.next();
    if (!parts.hasNext()) {
      return new Reply.Whole(200, "application/json", first, headers);
    }
    long length = first.length;
    while (parts.hasNext()) {
      length += parts.next().length;
    }
    return new Reply.InParts(
        "application/json",
        length,
        () -> new ReceiptBody(fields, rejected),
        OWN_BYTES + rejected.packed().size(),
        headers);
  }

  @Override
  public boolean hasNext() {
    return !json.isClosed();
  }

  @Override
  public byte[] next() {
    part.reset();
    try {
      head.write(json);
      head = out -> {};
      while (rows.hasNext() && part.size() < PART_BYTES) {
        Rejections.Row row = rows.next();
        json.writeStartObject();
        json.writeNumberField("line", row.line());
        json.writeStringField("reason", row.reason());
        json.writeEndObject();
        json.flush();
      }
      if (!rows.hasNext()) {
        json.writeEndArray();
        json.writeEndObject();
        json.close();
      }
    } catch (IOException impossibleInMemory) {
      throw new UncheckedIOException(impossibleInMemory);
    }
    return part.toByteArray();
  }
}
