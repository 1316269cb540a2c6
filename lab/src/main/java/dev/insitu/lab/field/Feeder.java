package dev.insitu.lab.field;

import dev.insitu.lab.client.Answers;
import dev.insitu.lab.client.Client;
import dev.insitu.lab.client.Clock;
import dev.insitu.lab.client.Crew;
import dev.insitu.lab.client.Sender;
import dev.insitu.lab.history.Violation;
import dev.insitu.lab.history.Violation.Kind;
import dev.insitu.lab.traffic.Traffic;
import dev.insitu.site.store.SavedEvent;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Plays one site's calls, keeps the receipts, and at the end reads some of the batches back. */
final class Feeder implements Crew.Job {
  private static final int ONE_READ_BACK_IN = 200;
  private static final long SLOW_BATCH_MS = 1_000;

  private final Host host;
  private final Programme programme;
  private final int site;
  private final Client.Group members;
  private final Crew crew;
  private final Journal journal;
  private final Map<Receipt, Integer> fingerprints = new HashMap<>();
  private long batches;
  private long events;

  Feeder(Host host, Programme programme, int site, Client client, Crew crew, Journal journal) {
    this.host = host;
    this.programme = programme;
    this.site = site;
    this.members = client.site("s" + site);
    this.crew = crew;
    this.journal = journal;
  }

  @Override
  public void run() throws IOException, InterruptedException {
    Traffic traffic = programme.traffic(host.fleet().siteCount());
    try (Parcels receipts = new Parcels(host.receipts(site))) {
      new Sender(
              members,
              crew,
              Fleet.clockErrorMs("s" + site),
              programme.mediation(),
              ack -> keep(ack, receipts))
          .play(traffic.atSite(site, 0), programme.startMs(), () -> false);
    }
    Clock.sleepUntil(programme.startMs() + programme.endMs());
    readBack();
  }

  private synchronized void keep(Sender.Ack ack, Parcels receipts) {
    Receipt receipt = Receipt.of(ack, programme.startMs());
    receipts.add(0, receipt.encode());
    events += receipt.count();
    if (batches++ % ONE_READ_BACK_IN == 0) {
      fingerprints.put(receipt, ack.events().hashCode());
    }
    journal.at(
        receipt.untilMs(),
        tally -> {
          tally.add(Tally.Sum.EVENTS, receipt.count());
          tally.acknowledgementsMs().merge(ack.atMs() - ack.dueMs(), 1L, Long::sum);
          if (ack.atMs() - ack.dueMs() > SLOW_BATCH_MS) {
            tally.times().slowBatches().merge("s" + site, 1L, Long::sum);
          }
        });
  }

  private synchronized void readBack() throws IOException, InterruptedException {
    for (Map.Entry<Receipt, Integer> sample : fingerprints.entrySet()) {
      Receipt receipt = sample.getKey();
      if (read(receipt.first(), receipt.count()).hashCode() != sample.getValue()) {
        journal.violated(new Violation(Kind.SAVED, "s" + site + " lost or changed " + receipt));
      }
      journal.count("events read back", receipt.count());
    }
    if (!read(events, 1).isEmpty()) {
      journal.violated(new Violation(Kind.SAVED, "s" + site + " saved events that nobody sent"));
    }
  }

  private List<SavedEvent> read(long first, int count) throws IOException, InterruptedException {
    List<SavedEvent> served = new ArrayList<>();
    for (boolean more = true; more && served.size() < count; ) {
      String query = "?from=%d&limit=%d".formatted(first + served.size(), count - served.size());
      more = served.addAll(Answers.events("s" + site, members.get(Sender.PATH + query)));
    }
    return served;
  }
}
