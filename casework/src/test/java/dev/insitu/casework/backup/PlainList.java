package dev.insitu.casework.backup;

import dev.insitu.protocol.proto.ActionOutcome.Result;
import dev.insitu.protocol.proto.ListEntry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** A model of a list. It keeps every confirmed change in one order, and plays them all anew. */
final class PlainList {
  sealed interface Step {
    long atMs();
  }

  /**
   * @param expired the entries that have expired while it was on its way, and so may count as gone
   *     before it or after
   * @param shown those that clients have seen listed all that time, even if an overlapping put has
   *     since removed them as of an earlier instant
   */
  record Put(long atMs, List<ListEntry> file, Set<String> expired, Set<String> shown)
      implements Step {}

  /** A person's addition or removal. The list, or an upload on its way, may have had the entry. */
  record Edit(long atMs, ListEntry entry, boolean wasListed, boolean wasFiled) implements Step {}

  /** An alert that has acted. */
  record Bar(long atMs, long endMs, ListEntry entry) implements Step {}

  record Sweep(long atMs) implements Step {}

  private final List<Step> steps = new ArrayList<>();
  private final Map<String, ListEntry> entries = new TreeMap<>();
  private final Map<String, Long> removedMs = new HashMap<>();

  private final Map<String, Long> perhapsRemovedMs = new HashMap<>();

  /** The removals by a put since which no person has edited the entry. */
  private final Map<String, Long> droppedMs = new HashMap<>();

  /** It takes its place by its date, which for a put is when it was asked for. */
  void add(Step step) {
    int place = steps.size();
    while (place > 0 && steps.get(place - 1).atMs() > step.atMs()) {
      place--;
    }
    steps.add(place, step);
    entries.clear();
    removedMs.clear();
    perhapsRemovedMs.clear();
    droppedMs.clear();
    steps.forEach(this::play);
  }

  Map<String, ListEntry> entries() {
    return entries;
  }

  List<Result> resultsOf(Bar bar) {
    String text = bar.entry().getText();
    ListEntry old = entries.get(text);
    Result result =
        old == null
            ? Result.ADDED
            : endOf(old) < endOf(bar.entry()) ? Result.EXTENDED : Result.PRESENT;
    return bar.endMs() < removedMs.getOrDefault(text, 0L)
        ? List.of(Result.REMOVED)
        : bar.endMs() < perhapsRemovedMs.getOrDefault(text, 0L)
            ? List.of(Result.REMOVED, result)
            : List.of(result);
  }

  private void play(Step step) {
    if (step instanceof Put put) {
      put.file().forEach(entry -> entries.remove(entry.getText()));
      entries.keySet().forEach(text -> perhapsRemovedMs.put(text, put.atMs()));
      entries.keySet().removeAll(put.expired());
      entries.keySet().forEach(text -> removedMs.put(text, put.atMs()));
      entries.keySet().forEach(text -> droppedMs.put(text, put.atMs()));
      for (String text : put.shown()) {
        if (put.file().stream().noneMatch(entry -> entry.getText().equals(text))) {
          droppedMs.put(text, put.atMs());
          perhapsRemovedMs.put(text, put.atMs());
        }
      }
      entries.clear();
      put.file().forEach(entry -> entries.put(entry.getText(), entry));
    } else if (step instanceof Edit edit) {
      String text = edit.entry().getText();
      droppedMs.remove(text);
      if (edit.entry().getPresent()) {
        entries.put(text, edit.entry());
      } else if (entries.remove(text) != null || edit.wasListed()) {
        removedMs.put(text, edit.atMs());
      } else if (edit.wasFiled()) {
        perhapsRemovedMs.put(text, edit.atMs());
      }
    } else if (step instanceof Bar bar) {
      if (bar.endMs() >= droppedMs.getOrDefault(bar.entry().getText(), 0L)) {
        entries.merge(
            bar.entry().getText(), bar.entry(), (old, it) -> endOf(old) < endOf(it) ? it : old);
      }
    } else {
      entries.values().removeIf(entry -> endOf(entry) <= step.atMs());
    }
  }

  static long endOf(ListEntry entry) {
    return entry.hasExpiresMs() ? entry.getExpiresMs() : Long.MAX_VALUE;
  }
}
