package dev.insitu.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CommandGroupsTest {
  @Test
  void theHelpListsEveryCommandUnderAHeadingWithTheLabsLast() {
    String help = Run.insitu("--help").out();

    assertThat(help)
        .containsSubsequence(
            "Getting started:",
            "\n  demo ",
            "Running a cluster:",
            "\n  upgrade ",
            "The lab",
            "\n  ordeal ");
    assertThat(Insitu.commandLine().getSubcommands().keySet())
        .allSatisfy(name -> assertThat(help).containsOnlyOnce("\n  " + name + " "));
  }

  @Test
  void aCommandsOwnSubcommandsStayOneList() {
    assertThat(Run.insitu("help", "rules").out()).contains("Commands:").doesNotContain("\n:");
  }
}
