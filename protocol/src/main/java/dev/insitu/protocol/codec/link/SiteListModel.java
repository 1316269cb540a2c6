package dev.insitu.protocol.codec.link;

import static dev.insitu.protocol.codec.WireException.require;

import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.codec.coding.Coder;
import dev.insitu.protocol.codec.coding.NumberModel;
import dev.insitu.protocol.codec.coding.TextModel;
import java.util.List;

/**
 * Codes the sites that alerts leave out. While a hundred are slow, each alert names about the same
 * ones in the same order. So a name is coded by how many of the last list's it passes over.
 */
final class SiteListModel {
  private static final int MOST_PASSED = 16;

  /** In place of a count, for a name that is coded as a text. */
  private static final int OTHER = -1;

  // These bound what a peer can make this end remember.
  private static final int MOST_SITES = 4096;
  private static final int MOST_NAME_CHARS = 64;

  private final Coder coder;
  private final TextModel names;
  private final NumberModel passed;
  private List<String> last = List.of();
  private int next;

  SiteListModel(Coder coder, TextModel names) {
    this.coder = coder;
    this.names = names;
    this.passed = new NumberModel(coder, 1);
  }

  /** Codes a list whose size is already coded. */
  List<String> code(long size, List<String> given) {
    next = 0;
    List<String> sites = coder.items(size, given, "", this::site);
    if (coder.format() >= FeatureLevel.V17.linkFormat() && isWorthKeeping(sites)) {
      last = sites;
    }
    return sites;
  }

  private static boolean isWorthKeeping(List<String> sites) {
    return sites.size() > 1
        && sites.size() <= MOST_SITES
        && sites.stream().allMatch(site -> site.length() <= MOST_NAME_CHARS);
  }

  private String site(String given) {
    int until = Math.min(last.size(), next + MOST_PASSED);
    long count = next == until ? OTHER : passed.code(0, last.subList(next, until).indexOf(given));
    if (count == OTHER) {
      return names.code(0, given);
    }
    require(count >= 0 && count < until - next, "a site is not in the last list");
    next += (int) count + 1;
    return last.get(next - 1);
  }
}
