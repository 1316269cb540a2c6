package dev.insitu.protocol.catalog;

import dev.insitu.protocol.message.Message;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Script;
import dev.insitu.rules.probability.predicates.CompiledSize;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiFunction;

/**
 * Compiles the lanes of one catalog after another. A rule's text is compiled only once, whichever
 * lane it moves to. Not thread-safe.
 */
public final class LaneCompiler {
  /** A portion ends with the rule that brings it to so many compiled tests. */
  private static final int PORTION_TESTS = CompiledSize.MOST_TESTS / 2;

  /** Parsing so many characters takes about as long as compiling one test. */
  private static final int CHARACTERS_A_TEST = 16;

  private final BiFunction<LaneSpec.Member, List<Schema>, LaneRule> parser;
  private volatile Map<Integer, Lane> lanes = Map.of();
  private boolean complete = true;

  public LaneCompiler() {
    this(LaneCompiler::parse);
  }

  /** The function may give any member that has the same text. */
  LaneCompiler(BiFunction<LaneSpec.Member, List<Schema>, LaneRule> parser) {
    this.parser = parser;
  }

  static LaneRule parse(LaneSpec.Member member, List<Schema> streams) {
    return new LaneRule(member, Script.parseRule(member.text(), streams));
  }

  /** The catalog's lanes by id. One that has not changed is the same object as before. */
  public Map<Integer, Lane> compile(Message.Catalog catalog) {
    complete = true;
    return compile(catalog, catalog.lanes(), Lane.membersByText(lanes.values()));
  }

  /**
   * Compiles one portion of the texts that are new, the shortest first. The lanes lack the other
   * members until a later call. Which those are follows from the catalogs and the calls alone.
   */
  public Map<Integer, Lane> compileSome(Message.Catalog catalog) {
    Map<String, LaneRule> byText = Lane.membersByText(lanes.values());
    List<LaneSpec.Member> fresh =
        catalog.lanes().stream()
            .flatMap(spec -> spec.members().stream())
            .filter(member -> !byText.containsKey(member.text()))
            .sorted(Comparator.comparingInt(member -> member.text().length()))
            .toList();
    long tests = 0;
    for (LaneSpec.Member member : fresh) {
      if (tests < PORTION_TESTS && !byText.containsKey(member.text())) {
        LaneRule parsed = parser.apply(member, catalog.streams());
        byText.put(member.text(), parsed);
        Rule rule = parsed.rule();
        tests +=
            Math.max(CompiledSize.tests(rule.body()), member.text().length() / CHARACTERS_A_TEST);
      }
    }
    List<LaneSpec> ready = new ArrayList<>();
    for (LaneSpec spec : catalog.lanes()) {
      List<LaneSpec.Member> members =
          spec.members().stream().filter(member -> byText.containsKey(member.text())).toList();
      if (!members.isEmpty()) {
        ready.add(spec.with(members));
      } else if (lanes.containsKey(spec.id())) {
        // A lane that is running must not vanish meanwhile, as its claims would go with it.
        ready.add(spec.with(spec.members().subList(0, 1)));
      }
    }
    complete = ready.equals(catalog.lanes());
    return compile(catalog, ready, byText);
  }

  /** The lanes that the last call gave. Any thread may ask. */
  public Collection<Lane> latest() {
    return lanes.values();
  }

  /** Whether the last call has left no member out. */
  public boolean isComplete() {
    return complete;
  }

  private Map<Integer, Lane> compile(
      Message.Catalog catalog, List<LaneSpec> specs, Map<String, LaneRule> byText) {
    Map<Integer, Lane> later = new TreeMap<>();
    for (LaneSpec spec : specs) {
      Lane known = lanes.get(spec.id());
      later.put(
          spec.id(),
          known != null
                  && known.spec().equals(spec)
                  && catalog.streams().containsAll(known.stream().sources())
              ? known
              : new Lane(spec, catalog.streams(), known, byText));
    }
    // A site's members open lanes in this order, so it must be the same in every JVM.
    lanes = Collections.unmodifiableMap(later);
    return lanes;
  }
}
