package dev.insitu.coordinator.ingress;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.coordinator.state.SiteId;
import dev.insitu.protocol.Message.Scan;
import dev.insitu.protocol.Shards;
import dev.insitu.protocol.Slots;
import dev.insitu.protocol.Time;
import org.junit.jupiter.api.Test;

/** The cursor is that of a replay of shards 0 and 1 since beat 7. */
class ScanCursorTest {
  private static final long BOTH = Shards.only(0) | Shards.only(1);

  private final SiteStream stream = new SiteStream(new SiteId(0, "s0"));
  private final ScanCursor cursor = stream.replay;
  private long lastId;

  ScanCursorTest() {
    cursor.add(BOTH, Scan.Scope.MENTIONS, 7);
  }

  @Test
  void afterALostPageItResumesAndIgnoresTheRestOfThatAnswer() {
    Scan first = ask();
    assertThat(receive(first, 0, 10)).isTrue();
    assertThat(receive(first, 20, 30)).isFalse();
    assertThat(cursor.wantsMore(0, 0)).isTrue();

    assertThat(ask().fromSlot()).isEqualTo(10);
    assertThat(cursor.isFor(page(first, 30, 40, false))).isFalse();
  }

  @Test
  void aRepeatedPageIsDroppedAndAnOverlappingOneIsTaken() {
    Scan scan = ask();
    receive(scan, 0, 10);

    assertThat(receive(scan, 0, 10)).isFalse();
    assertThat(receive(scan, 5, 15)).isTrue();
    assertThat(ask().fromSlot()).isEqualTo(15);
  }

  @Test
  void aPageThatIsOutOfPlaceOrLacksAShardIsAskedForAgain() {
    assertThat(cursor.receive(page(ask(), 0, 10, false), false, 0)).isFalse();
    Scan.Page partial = new Scan.Page(ask().id(), Shards.only(0), 0, 10, false, 0, Time.MAX_TIME);
    assertThat(cursor.receive(partial, true, 0)).isFalse();

    assertThat(cursor.wantsMore(0, 0)).isTrue();
    assertThat(ask().fromSlot()).isZero();
  }

  @Test
  void theNextPartWaitsForTheLastPageAndThePause() {
    Scan scan = ask();
    receive(scan, 0, 10);
    assertThat(cursor.wantsMore(100, 100)).isFalse();

    cursor.receive(page(scan, 10, 20, true), true, 0);
    assertThat(cursor.wantsMore(100, 99)).isFalse();
    assertThat(cursor.wantsMore(100, 100)).isTrue();
  }

  @Test
  void aRequestIsRepeatedAfterAReconnectionOrWhenAReportingSiteIgnoresIt() {
    receive(ask(), 0, 10);
    assertThat(cursor.needsRepeat(true, 1)).isFalse();
    assertThat(cursor.needsRepeat(false, 60_000)).isFalse();
    assertThat(cursor.needsRepeat(true, 60_000)).isTrue();

    stream.reconnections++;
    assertThat(cursor.needsRepeat(false, 1)).isTrue();
    assertThat(ask().fromSlot()).isEqualTo(10);
    assertThat(cursor.needsRepeat(false, 1)).isFalse();
  }

  @Test
  void shardsEndAsTheyArePassedOrReleased() {
    receive(ask(), 0, Slots.firstOf(1));
    assertThat(cursor.shards()).isEqualTo(Shards.only(1));

    cursor.retain(Shards.only(0));
    assertThat(cursor.isDone()).isTrue();
    assertThat(cursor.bytesUnderWay()).isZero();
    assertThat(cursor.sinceBeat()).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void aNewShardIsScannedFromItsStartSinceTheEarlierBeatAndFinishedOnesAreNot() {
    Scan old = ask();
    receive(old, 0, Slots.firstOf(1) + 5);
    cursor.add(Shards.only(2), Scan.Scope.MENTIONS, 9);

    Scan scan = ask();
    assertThat(scan.shards()).isEqualTo(Shards.only(1) | Shards.only(2));
    assertThat(scan.fromSlot()).isZero();
    assertThat(scan.sinceBeat()).isEqualTo(7);
    assertThat(scan.id()).isNotEqualTo(old.id());
  }

  @Test
  void lostReportsAreStillRestatedWhenOtherShardsNeedOnlyMentions() {
    cursor.add(BOTH, Scan.Scope.MISSED, 7);
    cursor.add(Shards.only(2), Scan.Scope.MENTIONS, 7);

    assertThat(ask().scope()).isEqualTo(Scan.Scope.MISSED);
  }

  private Scan ask() {
    return cursor.request(() -> ++lastId, cursor.sinceBeat(), 0, 1000, 0);
  }

  private boolean receive(Scan scan, int firstSlot, int nextSlot) {
    return cursor.receive(page(scan, firstSlot, nextSlot, false), true, 0);
  }

  private static Scan.Page page(Scan scan, int firstSlot, int nextSlot, boolean last) {
    return new Scan.Page(scan.id(), scan.shards(), firstSlot, nextSlot, last, 0, Time.MAX_TIME);
  }
}
