package dev.insitu.cli.rules;

import com.fasterxml.jackson.databind.JsonNode;
import dev.insitu.cli.Output;
import dev.insitu.cli.client.Target;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "costs",
    description = "Lists what each rule costs to evaluate, and the keys that are costly now.")
public final class CostsCommand implements Callable<Integer> {
  @Mixin Target target;
  @Mixin Output output;

  @Override
  public Integer call() throws IOException, InterruptedException {
    JsonNode costs = target.coordinators().get("/v1/costs");
    output.result(costs, () -> print(costs));
    return 0;
  }

  private void print(JsonNode costs) {
    List<List<String>> rules = new ArrayList<>(List.of(List.of("RULE", "WORK", "COSTLY KEYS")));
    for (JsonNode rule : costs.get("rules")) {
      rules.add(
          List.of(
              rule.get("name").asText(),
              "%,d ms".formatted(rule.get("work_ms").asLong()),
              rule.get("background_keys").asText()));
    }
    output.table(rules);
    output.line("");
    if (costs.get("keys").isEmpty()) {
      output.line("No key is being evaluated in the background.");
      return;
    }
    List<List<String>> keys =
        new ArrayList<>(List.of(List.of("RULE", "KEY", "EVENTS", "SINCE", "COORDINATOR")));
    for (JsonNode key : costs.get("keys")) {
      keys.add(
          List.of(
              key.get("rule").asText(),
              key.get("key").asText(),
              "%,d".formatted(key.get("events").asLong()),
              Output.time(key.get("since").asLong()),
              key.get("coordinator").asText()));
    }
    output.table(keys);
  }
}
