package dev.insitu.api.routes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JsonBodyTest {
  @ParameterizedTest
  @ValueSource(strings = {"[],", "{},", "1,"})
  void noTreeIsMadeOfALargeStructure(String item) {
    byte[] body = ("{\"key\": [" + item.repeat(1_000_000) + "0]}").getBytes(UTF_8);

    assertThatThrownBy(() -> JsonBody.of(body, "send a key")).hasMessage("send a key");
  }

  @Test
  void aLongTextIsLeftForItsRouteToJudge() {
    byte[] body = ("{\"key\": \"" + "k".repeat(1_000_000) + "\"}").getBytes(UTF_8);

    assertThat(JsonBody.of(body, "").get("key").asText()).hasSize(1_000_000);
  }
}
