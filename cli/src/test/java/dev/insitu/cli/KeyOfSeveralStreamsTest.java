package dev.insitu.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeyOfSeveralStreamsTest {
  @Test
  void theCommandShowsTheRulesOfEverySetOfStreams(@TempDir Path folder) throws IOException {
    Run events =
        new MadeUpCoordinator(folder, KeyOfSeveralStreamsTest::answer)
            .run("events", "account", "a1", "--json");

    assertThat(events.json().get("rules").findValuesAsText("name"))
        .containsExactly("large", "swap_then_pay");
    assertThat(events.json().get("events")).hasSize(1);
    assertThat(events.json().get("unheard").toString()).isEqualTo("[\"s1\"]");
    assertThat(events.exitCode()).isEqualTo(Failures.FOUND_WANTING);
  }

  private static String answer(String path) {
    String page = "{'events':[{'time':1}],'unheard':[%s],'rules':[{'name':'%s'}]}";
    return switch (path) {
      case "/v1/keys" ->
          """
          {'keys':[{'stream':'pay','column':'account'},{'stream':'pay,swap','column':'account'},
                   {'stream':'swap','column':'sim'}]}""";
      case "/v1/streams/pay/events" -> page.formatted("'s1'", "large");
      case "/v1/streams/pay,swap/events" -> page.formatted("", "swap_then_pay");
      default -> page.formatted("", "of_another_key");
    };
  }
}
