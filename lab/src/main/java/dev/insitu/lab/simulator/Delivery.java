package dev.insitu.lab.simulator;

import dev.insitu.rules.Event;
import dev.insitu.site.Site;
import dev.insitu.site.log.Batch;
import dev.insitu.site.log.Receipt;
import java.util.List;

/** Rows that a sender offers under one idempotency key, until their site answers. */
interface Delivery {
  String site();

  String stream();

  /** The batch of a try at this member. */
  Batch batchAt(Site member);

  /** The events that a receipt stands for. The member has applied them. */
  List<Event> onSaved(Site member, Receipt.Saved receipt);

  /** A batch without ids. */
  record Whole(Batch batch) implements Delivery {
    @Override
    public String site() {
      return batch.events().get(0).site();
    }

    @Override
    public String stream() {
      return batch.stream().name();
    }

    @Override
    public Batch batchAt(Site member) {
      return batch;
    }

    @Override
    public List<Event> onSaved(Site member, Receipt.Saved receipt) {
      return batch.events().subList(0, receipt.count());
    }
  }
}
