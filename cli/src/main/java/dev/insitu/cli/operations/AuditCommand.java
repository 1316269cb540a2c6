package dev.insitu.cli.operations;

import com.fasterxml.jackson.databind.JsonNode;
import dev.insitu.cli.Output;
import dev.insitu.cli.TimeRangeOptions;
import dev.insitu.cli.client.Nodes;
import dev.insitu.cli.client.Query;
import dev.insitu.cli.client.Target;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "audit",
    description =
        "Shows who changed which rule, list, stream, token or case, and who investigated which key. The newest comes first.")
public final class AuditCommand implements Callable<Integer> {
  private static final int DETAIL_WIDTH = 60;

  @Mixin Target target;

  @Mixin Output output;

  @Mixin TimeRangeOptions range;

  @Option(names = "--user", paramLabel = "USER", description = "Only what this user did.")
  private @Nullable String user;

  @Option(
      names = "--kind",
      paramLabel = "KIND",
      description = "Only rule, list, stream, token, case, key or cluster.")
  private @Nullable String kind;

  @Option(
      names = "--name",
      paramLabel = "NAME",
      description = "Only what concerns the rule, list, key and so on of this name.")
  private @Nullable String name;

  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "At most so many records. The default is 100.")
  private long limit = 100;

  @Option(
      names = "--after",
      paramLabel = "PLACE",
      description = "Goes on where an earlier call has stopped.")
  private @Nullable String after;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Nodes coordinators = target.coordinators();
    Query query = range.addTo(Query.NONE).with("user", user).with("kind", kind).with("name", name);
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("TIME", "USER", "ACTION", "KIND", "NAME", "DETAIL"));
    String next = after;
    long left = limit;
    do {
      JsonNode page =
          coordinators.get(query.with("limit", left).with("after", next).on("/v1/audit"));
      if (output.isJson()) {
        output.results(page.path("records"), JsonNode::toString);
      } else {
        page.path("records").forEach(record -> rows.add(rowOf(record)));
      }
      left -= page.path("records").size();
      next = page.path("next").textValue();
    } while (next != null && left > 0 && !output.isClosed());
    if (!output.isJson()) {
      output.table(rows);
    }
    if (next != null) {
      output.note("For older records, add --after " + next);
    }
    return 0;
  }

  private static List<String> rowOf(JsonNode record) {
    String detail = record.path("detail").asText().replaceAll("\\s+", " ");
    return List.of(
        Output.time(record.path("at").asLong()),
        record.path("user").asText(),
        record.path("action").asText(),
        record.path("kind").asText(),
        record.path("name").asText(),
        detail.length() > DETAIL_WIDTH ? detail.substring(0, DETAIL_WIDTH) + "..." : detail);
  }
}
