package dev.insitu.casework;

import dev.insitu.alertlog.AlertLogStateMachine;
import dev.insitu.alertlog.store.KeyValueStore;
import dev.insitu.casework.backup.RestoreHandler;
import dev.insitu.casework.cases.CaseHandler;
import dev.insitu.protocol.cluster.Topology;

/** Adds cases and restores to the alert log. Detection needs neither. */
public final class Casework {
  private Casework() {}

  /** The whole state that a coordinator keeps in its log. */
  public static AlertLogStateMachine openLog(Topology topology, KeyValueStore store) {
    AlertLogStateMachine log = new AlertLogStateMachine(topology, store);
    CaseHandler cases =
        log.extend(
            parts -> {
              CaseHandler handler =
                  new CaseHandler(parts.store(), parts.maps(), parts.records(), parts.catalog());
              parts.alerts().addListener(handler::file);
              return handler;
            });
    log.extend(
        parts ->
            new RestoreHandler(
                parts.maps(), parts.records(), parts.alerts(), cases, parts.rules(), parts.gaps()));
    return log;
  }
}
