package dev.insitu.coordinator.recovery;

import dev.insitu.protocol.message.SiteCommands.Checkpoint;

/** For checkpoints that several owners in a row have failed to move. */
final class StuckCheckpoints {
  private StuckCheckpoints() {}

  /**
   * A laggard is owed a second replay, which follows the first of all shards, and such owners do
   * not live as long. So the first goes back to each laggard's beat, if that at most doubles it. A
   * checkpoint stays true with an earlier beat.
   */
  static Checkpoint withDebtsInOneReplay(Checkpoint logged, long nowBeat) {
    long beat =
        logged.laggards().values().stream()
            .filter(owed -> logged.beat() - owed <= nowBeat - logged.beat())
            .reduce(logged.beat(), Math::min);
    return new Checkpoint(
        logged.shards(), beat, logged.laggards(), logged.openKeys(), logged.seats());
  }
}
