package dev.insitu.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.protocol.Message;
import dev.insitu.protocol.Message.Reports;
import java.util.List;
import org.junit.jupiter.api.Test;

class SiteViewTest {
  private static final long NEXT_REPORT = 700;

  private final SiteView site = new SiteView(0, "s0", true);

  @Test
  void aSnapshotCarriesOnWithItsOwnParts() {
    site.advance(part(0, 1));

    assertThat(site.fit(part(1, 1), true)).isEqualTo(SiteView.Fit.NEXT);
    assertThat(site.wanted()).isEqualTo(Message.Subscribe.SNAPSHOT - 1);
  }

  /** Mixed, the two would hold some events twice and others not at all. */
  @Test
  void aPartOfAnotherLeadersSnapshotOfTheSameMomentStartsItAnew() {
    site.advance(part(0, 1));

    assertThat(site.fit(part(1, 2), true)).isEqualTo(SiteView.Fit.OUT_OF_ORDER);
    assertThat(site.wanted()).isEqualTo(Message.Subscribe.SNAPSHOT);
  }

  private static Reports part(int number, int edition) {
    return new Reports(
        Reports.Kind.SNAPSHOT_PART, number, NEXT_REPORT, edition, 9, 0, 1, true, List.of());
  }
}
