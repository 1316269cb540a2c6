package dev.insitu.cli.lab;

import dev.insitu.cli.Failures;
import dev.insitu.lab.history.Checker;
import dev.insitu.lab.history.Violation;
import dev.insitu.lab.simulator.Ordeal;
import java.io.PrintWriter;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.LongStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "ordeal",
    description =
        "Holds simulated clusters against every promise, under random rules, traffic and faults.")
public final class OrdealCommand implements Callable<Integer> {
  private static final int SHOWN_PER_SEED = 3;

  @Spec CommandSpec command;

  @Option(
      names = "--seed",
      description =
          "The first seed. The same seed gives the same run. Those from 1000000000 on"
              + " draw rules from the whole language, those from 40000000000 to 79999999999 also break single links,"
              + " those from 100000000000 on give the sites tiny limits, those from 200000000000 on have full sites and wide events instead,"
              + " those from 300000000000 on give the coordinators tiny limits and heaps, those from 900000000000 on have lists instead,"
              + " those from 950000000000 on have two streams, those from 960000000000 on also have windows of hours or days,"
              + " those from 970000000000 on have rules with SETTLE,"
              + " those from 980000000000 on have takeovers that come faster than loads end,"
              + " those from 990000000000 on have failing appends and slow background work,"
              + " those from 2000000000000 on mix those features with removed sites, lost events and restored logs,"
              + " those from 3000000000000 on also deliver records twice, those from"
              + " 4000000000000 on last for hours, with streams of different lateness,"
              + " and those from 5000000000000 on change that during long cuts."
              + " Add 10000000000000 to any of these for handovers and faults of the standby, or 20000000000000 for no standby,"
              + " and then 100000000000000 for slow sites, 1000000000000000 for rules that act, and from 900000000000 on 2000000000000000 for tables."
              + " Last, add 10000000000000000 for the small allowances of 400 sites, and 100000000000000000 for changes of filters and small edits of rules.")
  long seed;

  @Option(names = "--seeds", paramLabel = "N", description = "How many seeds to run. Default: 1.")
  int seeds = 1;

  // Tells what one fault breaks from what takes a coincidence. At 7376167, 1 of 2,500 seeds broke a
  // promise with it, and 98 of 10,000 without. It is off because it is the weaker test, with about
  // 30% fewer faults. Turn it on to sort late alerts by cause. See journal/the-ordeal.md.
  @Option(
      names = "--apart",
      description = "No fault begins within 4 s of another beginning or ending.")
  boolean apart;

  // Shows how a seed came to fail. It is off because the diary is long and takes time to format, so
  // turn it on for one failing seed. The gain was not measured. See journal/wrongly-unheard.md for
  // its use, and journal/simulator-speed.md.
  @Option(names = "--diary", description = "Prints every fault, message and record.")
  boolean diary;

  @Override
  public Integer call() {
    PrintWriter out = command.commandLine().getOut();
    List<Checker.Verdict> verdicts =
        LongStream.range(seed, seed + seeds).parallel().mapToObj(one -> run(one, out)).toList();
    long failed = verdicts.stream().filter(verdict -> !verdict.violations().isEmpty()).count();
    out.printf(
        "%,d seeds, %,d alerts, the slowest unexcused in %,d ms;"
            + " %,d seeds broke a promise, %,d of them only by being late%n",
        seeds,
        verdicts.stream().mapToLong(Checker.Verdict::alerts).sum(),
        verdicts.stream().mapToLong(Checker.Verdict::slowestAlertMs).max().orElse(0),
        failed,
        verdicts.stream()
            .map(Checker.Verdict::violations)
            .filter(
                all ->
                    !all.isEmpty()
                        && all.stream().allMatch(one -> one.kind() == Violation.Kind.LATE))
            .count());
    return failed == 0 ? 0 : Failures.FAILED;
  }

  private Checker.Verdict run(long one, PrintWriter out) {
    Checker.Verdict verdict;
    try {
      verdict = new Ordeal(one, apart, diary ? out::println : null).run().verdict();
    } catch (RuntimeException | AssertionError crash) {
      verdict =
          new Checker.Verdict(
              List.of(
                  new Violation(
                      Violation.Kind.CRASH,
                      crash + " at " + List.of(crash.getStackTrace()).stream().limit(4).toList())),
              0,
              List.of());
    }
    verdict.violations().stream()
        .sorted(Comparator.comparing(violation -> violation.kind() == Violation.Kind.LATE))
        .limit(SHOWN_PER_SEED)
        .forEach(violation -> out.println("seed " + one + ": " + violation));
    out.flush();
    return new Checker.Verdict(
        verdict.violations(), verdict.alerts(), List.of(verdict.slowestAlertMs()));
  }
}
