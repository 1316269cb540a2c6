package dev.insitu.cli.rules;

import dev.insitu.cli.Failures;
import dev.insitu.cli.Output;
import dev.insitu.cli.TimeUnitOption;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "test",
    description = "Holds rules against events and expected alerts. Exits with 3 if a test fails.")
final class RulesTestCommand implements Callable<Integer> {
  @Mixin Output output;

  @Mixin TimeUnitOption timeUnit;

  @Parameters(paramLabel = "FILE", arity = "1..*", description = "As examples/*.test.yaml.")
  List<Path> files;

  @Override
  public Integer call() throws IOException {
    List<RuleTests.Outcome> outcomes = new ArrayList<>();
    for (Path file : files) {
      outcomes.addAll(RuleTests.run(file, timeUnit, output::note));
    }
    outcomes.forEach(outcome -> output.result(outcome, () -> print(outcome)));
    long passed = outcomes.stream().filter(RuleTests.Outcome::passed).count();
    output.note("%d of %d tests passed".formatted(passed, outcomes.size()));
    return passed == outcomes.size() ? 0 : Failures.FOUND_WANTING;
  }

  private void print(RuleTests.Outcome outcome) {
    output.line(
        "%s  %s: %s".formatted(outcome.passed() ? "ok  " : "FAIL", outcome.file(), outcome.name()));
    outcome.missing().forEach(alert -> output.line("        missing:    " + alert));
    outcome.unexpected().forEach(alert -> output.line("        unexpected: " + alert));
  }
}
