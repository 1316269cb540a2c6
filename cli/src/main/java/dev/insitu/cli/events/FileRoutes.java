package dev.insitu.cli.events;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Chooses how the rows of a file that is sent once get to each of their sites. */
final class FileRoutes implements Shipment.Routes {
  private final Sites sites;
  private final String source;
  private final String header;
  private final Tally tally;
  private final Consumer<String> notes;
  private @Nullable String firstSite;

  FileRoutes(RowMaker maker, String header, Tally tally, Consumer<String> notes) {
    this.sites = maker.sites();
    this.source = maker.source();
    this.header = header;
    this.tally = tally;
    this.notes = notes;
  }

  @Override
  public Shipment.Route to(Row first) throws IOException, InterruptedException {
    if (firstSite != null && sites.reachesOnlyOne()) {
      throw tally.mistake(
          first,
          ("the rows are of %s and of %s, but --url reaches one site;"
                  + " send each site's rows to it with --only-site")
              .formatted(firstSite, first.site()));
    }
    firstSite = first.site();
    Destination to = new Destination(sites, first.site(), header, tally);
    KeyedBatches keyed =
        new KeyedBatches(sites, to, new KeyedBatches.Origin(source, true, Set.of()), tally);
    if (!sites.takesIds(first.site())) {
      notes.accept(
          "warning: until 'insitu upgrade', a site knows a repeat only if all rows above it are"
              + " the same too; it saves any other again");
      return keyed::send;
    }
    return new Shipment.Route() {
      /** Whether all rows so far were saved without ids, before the upgrade. */
      private boolean isKnown = true;

      @Override
      public void send(List<Row> rows) throws IOException, InterruptedException {
        int known = isKnown ? keyed.passSaved(rows) : 0;
        isKnown = known == rows.size();
        to.send(rows.subList(known, rows.size()));
      }
    };
  }
}
