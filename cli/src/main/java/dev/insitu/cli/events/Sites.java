package dev.insitu.cli.events;

import com.fasterxml.jackson.databind.JsonNode;
import dev.insitu.cli.client.Nodes;
import dev.insitu.cli.client.Query;
import dev.insitu.cli.client.Target;
import dev.insitu.rules.Lateness;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Posts one stream's batches to sites. An empty name means whichever is at the given addresses. */
final class Sites {
  private static final Duration RETRY_EXTRA = Duration.ofSeconds(10);

  private final Target target;
  private final boolean reachesOnlyOne;
  private final String stream;
  private final Map<String, Nodes> members = new ConcurrentHashMap<>();

  /** Names each site's last receipt, so that a site which has lost that batch notices. */
  private final Map<Nodes, String> seen = new HashMap<>();

  private final Map<String, BatchLimit> limits = new HashMap<>();
  private final Set<String> takingIds = new HashSet<>();

  /** When each site last refused extra cells, as it does below feature level 17. */
  private final Map<String, Long> refusedExtraNanos = new HashMap<>();

  private String lastToSave = "";

  Sites(Target target, String stream) {
    this.target = target;
    this.reachesOnlyOne = !target.isLocal();
    this.stream = stream;
  }

  Sites forAnotherThread() {
    return new Sites(target, stream);
  }

  String path() {
    return "/v1/streams/" + Nodes.segment(stream) + "/events";
  }

  boolean reachesOnlyOne() {
    return reachesOnlyOne;
  }

  /** An {@link IllegalArgumentException} says that the cluster has no such site. */
  Nodes membersOf(String site) throws IOException {
    String name = reachesOnlyOne() ? "" : site;
    Nodes nodes = members.get(name);
    if (nodes == null) {
      nodes = target.nodesOf(name);
      members.put(name, nodes);
    }
    return nodes;
  }

  BatchLimit limitOf(String site) {
    return limits.computeIfAbsent(site, any -> new BatchLimit());
  }

  /** Refuses a name that is not the site's, or a token that may not save there. */
  void confirm(String site) throws IOException, InterruptedException {
    savedUnder(site, "empty");
  }

  /** Whether the site drops the rows whose ids it knows, as all do from feature level 15 on. */
  boolean takesIds(String site) throws IOException, InterruptedException {
    if (!takingIds.contains(site)
        && membersOf(site)
            .get("/v1/streams/" + Nodes.segment(stream))
            .path("row_ids")
            .asBoolean()) {
      takingIds.add(site);
    }
    return takingIds.contains(site);
  }

  /**
   * Whether the site may have forgotten the ids of rows that were sent from this instant on. Around
   * a change of the lateness, it may have gone by the shortest.
   */
  boolean mayHaveForgotten(String site, long sentMs, long nowMs)
      throws IOException, InterruptedException {
    if (nowMs - sentMs < Lateness.USUAL_MS) {
      return false;
    }
    JsonNode declared = membersOf(site).get("/v1/streams/" + Nodes.segment(stream));
    return nowMs - sentMs >= declared.path("late_up_to").asLong()
        || declared.path("lateness_from").asLong() > sentMs - Lateness.LONGEST_MS;
  }

  /**
   * The same as {@link #takesIds}, without trusting an earlier answer, which another member may
   * have given.
   */
  boolean stillTakesIds(String site) throws IOException, InterruptedException {
    takingIds.remove(site);
    return takesIds(site);
  }

  /** False for some seconds after a refusal, so that a sender that runs on notices an upgrade. */
  boolean takesExtraCells(String site) {
    Long refusedNanos = refusedExtraNanos.get(site);
    return refusedNanos == null || System.nanoTime() - refusedNanos > RETRY_EXTRA.toNanos();
  }

  void onExtraCellsRefused(String site) {
    refusedExtraNanos.put(site, System.nanoTime());
  }

  /** How many events the site has saved under a key. It asks with a body that is no batch. */
  int savedUnder(String site, String key) throws IOException, InterruptedException {
    try {
      return post(site, "?\n", key).path("count").asInt();
    } catch (Nodes.Refused refused) {
      if (!refused.problem.has("line") && !refused.problem.has("count")) {
        throw refused;
      }
      return refused.problem.path("count").asInt();
    }
  }

  /** Returns the receipt. */
  JsonNode post(String site, String csv, String key) throws IOException, InterruptedException {
    return post(site, csv, key, false);
  }

  /**
   * @param skipsRejects whether the good rows are saved even if there are bad ones
   */
  JsonNode post(String site, String csv, String key, boolean skipsRejects)
      throws IOException, InterruptedException {
    Nodes nodes = membersOf(site);
    List<String> headers =
        new ArrayList<>(List.of("Content-Type", "text/csv", "Idempotency-Key", key));
    if (seen.containsKey(nodes)) {
      headers.addAll(List.of("Last-Seen", seen.get(nodes)));
    }
    // Rows that name no site must at least go where the first batch went.
    String meant = site.isEmpty() ? lastToSave : site;
    Query query =
        Query.NONE
            .with("site", meant.isEmpty() ? null : meant)
            .with("rejects", skipsRejects ? "skip" : null);
    JsonNode receipt = nodes.call("POST", query.on(path()), csv, headers.toArray(String[]::new));
    lastToSave = receipt.get("site").asText();
    if (receipt.has("seen")) {
      seen.put(nodes, receipt.get("seen").asText());
    }
    return receipt;
  }
}
