package dev.insitu.api.routes;

import com.fasterxml.jackson.core.JsonParser;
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
  private static final ObjectMapper STRICT =
      new ObjectMapper()
          .enable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

  private JsonBody() {}

  /** An empty body has no fields. Anything else but an object is refused with these words. */
  static Set<Map.Entry<String, JsonNode>> fieldsOf(Request request, String expected) {
    try {
      JsonNode body = STRICT.readTree(request.body());
      if (body.isObject() || body.isMissingNode()) {
        return body.properties();
      }
    } catch (IOException malformed) {
      throw Problem.badRequest(expected);
    }
    throw Problem.badRequest(expected);
  }
}
