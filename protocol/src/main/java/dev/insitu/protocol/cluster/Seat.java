package dev.insitu.protocol.cluster;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A coordinator's place in its team, which decides the shards that it owns and the sites that it is
 * the gateway of. For each shard or site the seats have a fixed order of preference, which does not
 * depend on which of them are taken. So nodes that disagree on who is in a team still agree on the
 * order of any two members, and a change moves only the share of the member that comes or goes.
 *
 * @param draining whether the coordinator is about to be removed, and so comes after all others
 */
public record Seat(int number, boolean draining) {
  /** More members than shards would have nothing to do. */
  public static final int COUNT = Shards.COUNT;

  private static final int[][] RANKS = ranks();

  /** Of a team's members, the one with the lowest rank is preferred for this shard or site. */
  public int rankFor(int item) {
    // Neighbouring rows are alike, so the bits are reversed to spread even a few sites.
    int row = Integer.reverse(item) >>> Integer.numberOfLeadingZeros(Shards.COUNT - 1);
    return RANKS[row][Math.floorMod(number, COUNT)] + (draining ? COUNT : 0);
  }

  /**
   * Each further seat takes its share of the first places from the seats that have most. In the
   * other orders it takes each lower place in turn, so that a failed member's load is spread.
   */
  private static int[][] ranks() {
    List<List<Integer>> orders =
        Stream.<List<Integer>>generate(() -> new ArrayList<>(List.of(0)))
            .limit(Shards.COUNT)
            .toList();
    for (int seat = 1; seat < COUNT; seat++) {
      List<List<Integer>> rest = new ArrayList<>(orders);
      rest.sort(Comparator.comparing(order -> order.get(0) * COUNT + second(order)));
      for (int taken = 0; taken < Shards.COUNT / (seat + 1); taken++) {
        rest.remove(mostCommon(rest)).add(0, seat);
      }
      for (int row = 0; row < rest.size(); row++) {
        rest.get(row).add(seat - row % seat, seat);
      }
    }
    return orders.stream()
        .map(order -> IntStream.range(0, COUNT).map(order::indexOf).toArray())
        .toArray(int[][]::new);
  }

  /** The last of the orders whose first seat is the most common, and then whose second is. */
  private static int mostCommon(List<List<Integer>> orders) {
    int[] firsts = new int[COUNT];
    int[][] pairs = new int[COUNT][COUNT];
    for (List<Integer> order : orders) {
      firsts[order.get(0)]++;
      pairs[order.get(0)][second(order)]++;
    }
    int best = 0;
    for (int row = 0, most = 0; row < orders.size(); row++) {
      List<Integer> order = orders.get(row);
      int count = firsts[order.get(0)] * Shards.COUNT + pairs[order.get(0)][second(order)];
      best = count >= most ? row : best;
      most = Math.max(most, count);
    }
    return best;
  }

  private static int second(List<Integer> order) {
    return order.get(Math.min(1, order.size() - 1));
  }
}
