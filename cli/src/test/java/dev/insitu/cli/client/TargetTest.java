package dev.insitu.cli.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class TargetTest {
  private static Target target(Map<String, String> environment, String... options) {
    return CommandLine.populateCommand(new Target(environment), options);
  }

  @Test
  void anOptionPrevailsOverTheEnvironment() {
    assertThat(target(Map.of("INSITU_DIR", "trial"), "--url", "https://c0:7400").isLocal())
        .isFalse();
    assertThat(target(Map.of("INSITU_URL", "https://c0:7400"), "--dir", "trial").isLocal())
        .isTrue();
  }

  @Test
  void twoClustersAtOnceAreRefused() {
    assertThatThrownBy(target(Map.of(), "--dir", "trial", "--url", "https://c0:7400")::coordinators)
        .hasMessageContaining("not both");
  }

  @Test
  void theEnvironmentStandsInForMissingOptions() {
    assertThat(target(Map.of("INSITU_DIR", "trial")).isLocal()).isTrue();
    assertThatNoException()
        .isThrownBy(
            target(Map.of("INSITU_URL", "https://c0:7400", "INSITU_TOKEN", "secret"))
                ::coordinators);
  }
}
