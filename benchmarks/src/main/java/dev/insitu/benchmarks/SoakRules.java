package dev.insitu.benchmarks;

import dev.insitu.lab.traffic.CarrierRules;
import dev.insitu.lab.traffic.Traffic;
import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.catalog.LaneSpec;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.catalog.Selection;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.message.Message;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Script;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** The options of {@link Soak} that choose its rules, and the catalog that they give. */
final class SoakRules {
  private static final String LONG_RULE =
      "CREATE RULE month ON calls PARTITION BY caller WITHIN %d DAYS WHERE %s HAVING SUM(duration) > 100000000 QUIET 1 DAY;";

  @Option(names = "--rules", description = "So many random rules instead of the examples.")
  private int randomRules;

  @Option(
      names = "--days",
      description =
          "Adds a rule of so many days, fills its window first, and retunes it at the end.")
  int days = -1;

  @Option(names = "--where", description = "What that rule reads.")
  private String where = "duration > 737";

  @Option(names = "--late", description = "The stream's lateness in hours.")
  int lateHours = 1;

  @Option(
      names = "--lookup",
      description =
          "Adds a rule with this WHERE and HAVING, and a table subs of 10 million rows that has every caller.")
  String lookup = "";

  Message.Catalog catalog(Schema stream) throws IOException {
    Script script =
        randomRules > 0
            ? new Script(List.of(Traffic.CALLS), CarrierRules.of(1, randomRules))
            : Script.parse(Files.readString(Path.of("examples/rules.sql")));
    List<Rule> rules = new ArrayList<>(script.rules());
    if (!lookup.isEmpty()) {
      String text = "CREATE RULE looks_up ON calls PARTITION BY caller WITHIN 10 MINUTES " + lookup;
      rules.add(Script.parseRule(text, List.of(stream), List.of(SampleTable.SUBS)));
    }
    List<Schema> streams = new Script(List.of(stream), rules).catalogStreams();
    List<LaneSpec> lanes = new ArrayList<>();
    for (List<Rule> group : Lane.group(rules)) {
      List<Rule> onStream =
          group.stream().map(rule -> Script.parseRule(rule.text(), streams)).toList();
      lanes.add(
          LaneSpec.of(lanes.size(), Plan.ADAPTIVE, group)
              .keeping(
                  lateHours == 1
                      ? null
                      : new LaneSpec.Keep(Selection.textOfAll(onStream), Time.MIN_TIME)));
    }
    if (days >= 0) {
      List<Rule> month = List.of(Script.parseRule(longRule(), script.streams()));
      lanes.add(
          LaneSpec.of(lanes.size(), Plan.ADAPTIVE, month)
              .keeping(new LaneSpec.Keep(longRule(), Time.MIN_TIME)));
    }
    Message.Catalog catalog = new Message.Catalog(1, 0, streams, lanes);
    return lookup.isEmpty()
        ? catalog
        : catalog.with(
            catalog.extras().toBuilder()
                .setLevel(FeatureLevel.NEWEST.number())
                .addFilledLists(SampleTable.SUBS.name())
                .build());
  }

  String longRule() {
    return LONG_RULE.formatted(Math.max(1, days), where);
  }
}
