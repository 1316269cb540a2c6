package dev.insitu.lab.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.rules.Event;
import dev.insitu.rules.Value;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class TrafficTest {
  @ParameterizedTest
  @EnumSource
  void sitesAndPhonesCanBeGeneratedAlone(Scenario scenario) {
    Traffic traffic =
        new Traffic(TrafficSpec.of(scenario, 7, 9, 300, 1_300_000).withFrauds(0.1, 40_000));
    List<Event> all = list(traffic.all());

    assertThat(all).isSortedAccordingTo(Comparator.comparingLong(Event::time));
    for (int site = 0; site < 9; site++) {
      String name = traffic.sites().get(site);
      assertThat(list(traffic.atSite(site, 1234)))
          .isEqualTo(
              all.stream().filter(it -> it.site().equals(name) && it.time() >= 1234).toList());
    }
    for (Event sample : all.subList(0, 10)) {
      Value.Text caller = (Value.Text) sample.values().get(0);
      assertThat(list(traffic.byCaller(caller.text())))
          .isEqualTo(all.stream().filter(it -> it.values().get(0).equals(caller)).toList());
    }
  }

  @Test
  void aPhoneCallsEveryFifteenSecondsAndTheSeedDecidesHow() {
    List<Event> events = list(new Traffic(ordinary(1)).all());

    assertThat(events.size()).isBetween(76_000, 84_000);
    assertThat(list(new Traffic(ordinary(1)).all()).equals(events)).isTrue();
    assertThat(list(new Traffic(ordinary(2)).all()).equals(events)).isFalse();
  }

  @Test
  void aCarriersDayHasItsRollCallAndItsSurgeAtEverySite() {
    TrafficSpec spec = TrafficSpec.of(Scenario.CARRIER, 3, 5, 100_000, 90_000);
    CarrierDay day =
        new CarrierDay(new CarrierDay.Span(0, 30_000), new CarrierDay.Span(60_000, 90_000), 8);
    Traffic traffic = new Traffic(spec, day);
    List<Event> events = list(traffic.all());
    long[] byThird = new long[3];
    events.forEach(it -> byThird[(int) (it.time() / 30_000)]++);

    assertThat(
            events.stream()
                .filter(it -> it.time() < 30_000)
                .map(it -> it.values().get(0))
                .distinct()
                .count())
        .isGreaterThanOrEqualTo(100_000);
    assertThat(byThird[1]).isBetween(3_100L, 3_900L);
    assertThat((double) byThird[2] / byThird[1]).isBetween(7.0, 9.0);
    assertThat(list(traffic.atSite(2, 0)))
        .isEqualTo(events.stream().filter(it -> it.site().equals("s2")).toList());
  }

  @Test
  void mediationDelaysRecordsAndGivesEachItsOwnId() {
    Mediation mediation = new Mediation(14_400_000, true);
    List<Event> calls = list(new Traffic(ordinary(1)).all());
    long[] lagsMs =
        calls.stream()
            .mapToLong(it -> it.time() + 7 - mediation.recordOf(it, 7).time())
            .sorted()
            .toArray();

    assertThat(lagsMs[0]).isGreaterThanOrEqualTo(5_000);
    assertThat(lagsMs[lagsMs.length * 985 / 1000]).isLessThan(20_000);
    assertThat(lagsMs[lagsMs.length * 995 / 1000]).isBetween(3_600_000L, 14_400_000L);
    assertThat(
            calls.stream().map(it -> mediation.recordOf(it, 7).values().get(5)).distinct().count())
        .isEqualTo(calls.size());
  }

  @Test
  void aCarriersPhoneMakesAHundredCallsADayAndFewOfThemAtNight() {
    List<Event> events =
        list(new Traffic(TrafficSpec.of(Scenario.CARRIER, 3, 10, 2_000, 86_400_000)).all());
    long[] byHour = new long[24];
    events.forEach(it -> byHour[(int) (9 + it.time() / 3_600_000) % 24]++);
    long foreign =
        events.stream()
            .filter(it -> !((Value.Text) it.values().get(0)).text().startsWith("+385"))
            .count();

    assertThat(events.size()).isBetween(190_000, 210_000);
    assertThat((double) byHour[15] / byHour[3]).isBetween(7.0, 11.0);
    assertThat((double) foreign / events.size()).isBetween(0.18, 0.22);
  }

  private static TrafficSpec ordinary(long seed) {
    return TrafficSpec.of(Scenario.ORDINARY, seed, 400, 20_000, 60_000);
  }

  private static List<Event> list(Iterator<Event> events) {
    List<Event> list = new ArrayList<>();
    events.forEachRemaining(list::add);
    return list;
  }
}
