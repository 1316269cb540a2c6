package dev.insitu.api.routes;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.insitu.api.http.Problem;
import dev.insitu.api.http.Request;
import java.io.IOException;
import java.util.Map;
import java.util.Set;

/** Reads a request's body that is one small JSON object. */
final class JsonBody {
  /** A tree takes about fifty times the bytes of its brackets, so few of those are read. */
  private static final ObjectMapper SMALL = strict(1_000);

  private static final ObjectMapper LONGER = strict(12_000);

  private JsonBody() {}

  private static ObjectMapper strict(int mostTokens) {
    StreamReadConstraints limits =
        StreamReadConstraints.builder().maxTokenCount(mostTokens).build();
    return new ObjectMapper(JsonFactory.builder().streamReadConstraints(limits).build())
        .enable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION)
        .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);
  }

  static Set<Map.Entry<String, JsonNode>> fieldsOf(Request request, String expected) {
    return of(request.body(), expected).properties();
  }

  /** An empty body has no fields. Anything else but an object is refused with these words. */
  static JsonNode of(byte[] bytes, String expected) {
    return of(SMALL, bytes, expected);
  }

  /** The same, with room for a thousand small objects. */
  static JsonNode ofMany(byte[] bytes, String expected) {
    return of(LONGER, bytes, expected);
  }

  private static JsonNode of(ObjectMapper reader, byte[] bytes, String expected) {
    try {
      JsonNode body = reader.readTree(bytes);
      if (body.isObject() || body.isMissingNode()) {
        return body;
      }
    } catch (IOException malformed) {
      throw Problem.badRequest(expected);
    }
    throw Problem.badRequest(expected);
  }
}
