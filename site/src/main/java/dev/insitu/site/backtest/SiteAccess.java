package dev.insitu.site.backtest;

import dev.insitu.site.log.SiteState;
import java.util.Optional;
import java.util.function.Function;

/** The way from a backtest's thread to the site's. */
public interface SiteAccess {
  /**
   * Waits until this member has all that its site has acknowledged. It may fail with any exception.
   */
  void catchUp();

  /**
   * Waits for the site's thread to answer. There is no answer while this member would give wrong
   * ones.
   */
  <T> Optional<T> ask(Function<SiteState, Optional<T>> question);
}
