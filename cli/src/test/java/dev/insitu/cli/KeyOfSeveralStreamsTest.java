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
    assertThat(events.json().get("events").findValuesAsText("seq")).containsExactly("3", "7", "8");
    assertThat(events.json().get("events").findValuesAsText("stream"))
        .containsExactly("pay", "pay", "swap");
    assertThat(events.json().get("unheard").toString()).isEqualTo("[\"s1\"]");
    assertThat(events.exitCode()).isEqualTo(Failures.FOUND_WANTING);
  }

  @Test
  void theLimitCountsTheEventsOfAllSets(@TempDir Path folder) throws IOException {
    Run events =
        new MadeUpCoordinator(folder, KeyOfSeveralStreamsTest::answer)
            .run("events", "account", "a1", "--limit", "2", "--csv");

    assertThat(events.out().lines()).hasSize(1 + 2);
    assertThat(events.err()).contains("there are earlier events");
  }

  private static String event(int seq, String more) {
    return "{'site':'s0','seq':%d,'saved_at':%<d,'time':%<d%s}".formatted(seq, more);
  }

  /** Only the rule on payments alone has archived the first of them. */
  private static String answer(String path) {
    String page = "{'events':[%s,%s],'unheard':[%s],'rules':[{'name':'%s'}]}";
    return switch (path) {
      case "/v1/keys" ->
          """
          {'keys':[{'stream':'pay','column':'account'},{'stream':'pay,swap','column':'account'},
                   {'stream':'swap','column':'sim'}]}""";
      case "/v1/streams/pay/events" -> page.formatted(event(3, ""), event(7, ""), "'s1'", "large");
      case "/v1/streams/pay,swap/events" ->
          page.formatted(
              event(7, ",'stream':'pay'"), event(8, ",'stream':'swap'"), "", "swap_then_pay");
      default -> page.formatted(event(1, ""), event(2, ""), "", "of_another_key");
    };
  }
}
