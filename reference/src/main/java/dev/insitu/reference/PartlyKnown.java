package dev.insitu.reference;

import dev.insitu.rules.Event;
import dev.insitu.rules.Predicate;
import java.util.BitSet;

/** An event of which only these columns are known. */
public record PartlyKnown(Event event, BitSet columns) {
  /** False if a part of the predicate reads only known columns, and holds in no world. */
  public boolean maySatisfy(Predicate predicate) {
    return predicate
        .conjuncts()
        .map(Worlds::new)
        .noneMatch(part -> part.readsOnly(columns) && part.chance(event) == 0);
  }
}
