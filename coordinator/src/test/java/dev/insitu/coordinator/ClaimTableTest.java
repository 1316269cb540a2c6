package dev.insitu.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.protocol.Level;
import dev.insitu.protocol.Statement;
import dev.insitu.protocol.Terms;
import dev.insitu.protocol.Time;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ClaimTableTest {
  private static final Terms CLAIM =
      Terms.SILENT.after(new Statement.Claim(0, "", Time.floor(1_799_000_000_000L), 44));
  private static final Terms OLD_CLAIM =
      Terms.SILENT.after(new Statement.Claim(0, "", Time.DAWN, 30));

  private final ClaimTable table = new ClaimTable(400);

  private static Dossier dossier(String key, Terms atThree) {
    Dossier dossier = new Dossier(key);
    dossier.setTerms(399, CLAIM);
    dossier.setTerms(3, atThree);
    return dossier;
  }

  @Test
  void claimsComeBackAsTheyWentIn() {
    IntStream.range(0, 5_000).forEach(key -> table.put(dossier("+38é" + key, OLD_CLAIM)));

    Dossier found = table.get("+38é4321", true);
    assertThat(List.of(found.termsOf(399), found.termsOf(3), found.termsOf(4)))
        .containsExactly(CLAIM, OLD_CLAIM, Terms.SILENT);
    assertThat(table.get("+38é4321", false).isBlank()).isTrue();
    assertThat(table.size()).isEqualTo(4_999);
  }

  @Test
  void aLimitIsNotAPlainClaim() {
    assertThat(table.put(dossier("+1", CLAIM.after(new Statement.Limit(0, "", 0, 10, Level.NONE)))))
        .isFalse();
  }

  @Test
  void aSnapshotVoidsOnlyItsOwnSitesClaims() {
    table.put(dossier("+1", OLD_CLAIM));
    table.forget(new SiteView(3, "s3", true));

    assertThat(List.of(table.get("+1", false).termsOf(399), table.get("+1", false).termsOf(3)))
        .containsExactly(CLAIM, Terms.SILENT);
  }
}
