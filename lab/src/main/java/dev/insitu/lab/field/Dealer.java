package dev.insitu.lab.field;

import dev.insitu.lab.cluster.LocalNode;
import dev.insitu.lab.traffic.Mediation;
import dev.insitu.lab.traffic.Traffic;
import dev.insitu.protocol.message.Command;
import dev.insitu.rules.Event;
import dev.insitu.rules.Rule;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Makes one machine's calls anew from the seed and the receipts, and deals them and the records
 * that it saw into a file for each machine that checks.
 */
final class Dealer {
  /** So many receipts are one task, so that a large site keeps all cores busy. */
  private static final int STRETCH = 1_000;

  private final Host host;
  private final Piles piles;
  private final Traffic traffic;
  private final Mediation mediation;
  private final Observations observations;
  private final List<Rule> rules = new ArrayList<>();
  private final List<Parcels> hands = new ArrayList<>();

  Dealer(Host host, Programme programme, Piles piles) throws IOException {
    rules.addAll(host.fleet().rules());
    programme
        .changes(host.fleet().script())
        .forEach(change -> Optional.ofNullable(change.rule()).ifPresent(rules::add));
    this.host = host;
    this.piles = piles;
    this.mediation = programme.mediation();
    this.traffic = programme.traffic(host.fleet().siteCount());
    this.observations = new Observations(host.fleet(), programme);
  }

  /**
   * The files appear all at once, when they are whole.
   *
   * @param lostSites those of lost machines for which this one stands in
   */
  void deal(List<Integer> lostSites) throws IOException {
    Path partial = Files.createDirectories(host.file(Host.DEALT + ".partial"));
    for (int checker = 0; checker < piles.checkers.size(); checker++) {
      hands.add(new Parcels(partial.resolve(Integer.toString(checker))));
    }
    for (int site : host.fedSites()) {
      stretches(Receipt.readAll(host.receipts(site))).parallelStream()
          .forEach(stretch -> dealCalls(site, stretch));
    }
    lostSites.forEach(this::dealUnknownCalls);
    Map<String, Integer> keyings = new HashMap<>();
    rules.forEach(rule -> keyings.put(rule.name(), piles.keyingOf(rule)));
    for (LocalNode coordinator : host.coordinators()) {
      Parcels.read(host.sightings(coordinator), (label, parcel) -> dealRecord(parcel, keyings));
    }
    for (Parcels hand : hands) {
      hand.close();
    }
    Files.move(partial, host.file(Host.DEALT));
  }

  /**
   * The traffic can be entered only between two milliseconds, which a full batch may not end at.
   */
  private static List<List<Receipt>> stretches(List<Receipt> receipts) {
    List<List<Receipt>> stretches = new ArrayList<>();
    for (int from = 0, until = 1; until <= receipts.size(); until++) {
      if (until == receipts.size()
          || (until - from >= STRETCH
              && receipts.get(until).fromMs() > receipts.get(until - 1).untilMs())) {
        stretches.add(receipts.subList(from, until));
        from = until;
      }
    }
    return stretches;
  }

  private void dealCalls(int site, List<Receipt> stretch) {
    Iterator<Event> calls = traffic.atSite(site, stretch.get(0).fromMs());
    for (Receipt receipt : stretch) {
      for (int i = 0; i < receipt.count(); i++) {
        Event call = calls.next();
        if (call.time() < receipt.fromMs() || call.time() > receipt.untilMs()) {
          throw new IllegalStateException("the traffic of s" + site + " does not fit " + receipt);
        }
        byte[] parcel = observations.call(site, receipt.first() + i, call, mediation, receipt);
        for (int keying = 0; keying < piles.keyings.size(); keying++) {
          give(keying, piles.keyings.get(keying).keyOf(call), parcel);
        }
      }
    }
  }

  private void dealUnknownCalls(int site) {
    for (Iterator<Event> calls = traffic.atSite(site, 0); calls.hasNext(); ) {
      Event call = calls.next();
      for (int keying = 0; keying < piles.keyings.size(); keying++) {
        String key = piles.keyings.get(keying).keyOf(call);
        give(keying, key, Observations.unknown(key));
      }
    }
  }

  private void dealRecord(byte[] parcel, Map<String, Integer> keyings) throws IOException {
    Command.Published record = Observations.recordIn(parcel);
    if (!(record instanceof Command.Alert alert) || !keyings.containsKey(alert.rule())) {
      throw new IOException("nothing in a field test accounts for " + record);
    }
    give(keyings.get(alert.rule()), alert.key(), parcel);
  }

  private void give(int keying, String key, byte[] parcel) {
    if (piles.checks(key)) {
      Piles.Place place = piles.placeOf(keying, key);
      hands.get(place.checker()).add(place.pile(), parcel);
    }
  }
}
