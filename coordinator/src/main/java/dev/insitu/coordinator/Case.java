package dev.insitu.coordinator;

import dev.insitu.coordinator.alertlog.AlertProposer;
import dev.insitu.protocol.Time;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A key with windows that are not decided yet, and what is being done about them. */
final class Case {
  /** An alert on its way into the log. Until it is given up, it stands like one that is there. */
  record Raised(String rule, long endMs, AlertProposer.Ticket ticket) {}

  final Dossier dossier;
  final List<Raised> raised = new ArrayList<>(0);

  /** The ends of the windows that new statements bear on. */
  @Nullable Span fresh;

  /** The ends that were left waiting for a pull, a beat or the log. */
  @Nullable Span waiting;

  /** The ends that were left waiting for unreachable sites. */
  @Nullable Span parked;

  /** When it last waited for nothing that was up to this coordinator. */
  long unblockedMs;

  /** Whether some end waits for something other than the inquiry. */
  boolean needsBeat;

  /** The pull that is under way. */
  @Nullable Inquiry inquiry;

  Case(Dossier dossier) {
    this.dossier = dossier;
  }

  /** Whether all that is new lies in an urgent pull that some sites have yet to answer. */
  boolean awaitsAnswers(long nowMs) {
    if (inquiry == null
        || !inquiry.want.urgent()
        || waiting == null
        || needsBeat
        || !inquiry.isUnderWay(nowMs)) {
      return false;
    }
    Span pulled = inquiry.want.events();
    return fresh == null
        || fresh.firstMs() >= Time.floor(pulled.firstMs()) && fresh.firstMs() <= pulled.lastMs();
  }

  void answeredBy(SiteView site) {
    if (inquiry != null) {
      inquiry.answeredBy(site);
    }
  }
}
