package dev.insitu.benchmarks.peer;

import dev.insitu.lab.bench.BenchReport;
import dev.insitu.lab.history.Violation;
import java.util.List;

/**
 * The measured part of one run of one system.
 *
 * @param bytes between places, for each 1,000 events
 * @param siteLinkBytes the part of those bytes that is on the sites' links
 * @param siteCores NaN if the system has no processes at the sites
 * @param alerts how many were checked, in the warm-up too
 */
record Outcome(
    double bytes,
    double siteLinkBytes,
    BenchReport.Latency alertMs,
    double centreCores,
    double siteCores,
    int alerts,
    List<Violation> violations) {

  static Outcome of(BenchReport report) {
    return new Outcome(
        report.perThousandEvents().bytes(),
        report.perThousandEvents().siteLinkBytes(),
        report.alertMs(),
        report.coordinatorCores(),
        report.siteCores(),
        report.checkedAlerts(),
        report.violations());
  }
}
