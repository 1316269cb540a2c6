"""The exact meaning of the four rules in rules.sql, worked out from the documents alone."""

import math
from collections import defaultdict
from dataclasses import dataclass
from itertools import groupby
from operator import attrgetter
from typing import Callable, NamedTuple

import numpy as np

TOLERANCE = 1e-12
MINUTE_MS = 60_000


class Event(NamedTuple):
    """A saved event. `sent` and `acknowledged` are on the recorder's clock, the rest on the cluster's."""

    time: int
    caller: str
    callee: str
    duration: int
    premium: float
    abroad: float
    site: str
    seq: int
    saved_at: int
    sent: int
    acknowledged: int


def at_least(heads, chances):
    """The chance of so many heads among independent coins, by counting the tails allowed."""
    if len(chances) < heads:
        return 0.0
    tails = np.zeros(len(chances) - heads + 1)
    tails[0] = 1
    for chance in chances:
        tails[1:] = tails[1:] * chance + tails[:-1] * (1 - chance)
        tails[0] *= chance
    return float(tails.sum())


def plus(table, seconds):
    """Adds to the totals along a table's last axis, whose last cell means "enough"."""
    kept = max(0, table.shape[-1] - seconds)
    moved = np.zeros_like(table)
    moved[..., table.shape[-1] - kept:] = table[..., :kept]
    moved[..., -1] += table[..., kept:].sum(axis=-1)
    return moved


def roaming(events):
    # By number of sites with a premium call (3 means 3 or more), and by seconds.
    table = np.zeros((4, 2402))
    table[0, 0] = 1
    for _, calls in groupby(sorted(events, key=attrgetter("site")), attrgetter("site")):
        without_site, with_site = table, np.zeros_like(table)
        for number, call in enumerate(calls):
            # In a flood, all but a negligible share of worlds soon have enough seconds at this site.
            if number > 20 and without_site.sum() + with_site[:, :-1].sum() < 1e-18:
                break
            with_site = (with_site * (1 - call.premium)
                         + plus(with_site + without_site, call.duration) * call.premium)
            without_site = without_site * (1 - call.premium)
        table = without_site
        table[1:] += with_site[:-1]
        table[-1] += with_site[-1]
    return float(table[-1, -1])


def hot_number(events):
    innocent = defaultdict(lambda: 1.0)
    for event in events:
        innocent[event.caller] *= 1 - event.premium
    return at_least(5000, [1 - chance for chance in innocent.values()])


def probe(event):
    return event.abroad if event.duration <= 5 else 0.0


def pump(event):
    return event.premium if event.duration >= 600 else 0.0


def probe_then_pump(events):
    """Taking each step as early as possible loses nothing, and an instant gives one step at most."""
    steps_done = [1.0, 0.0, 0.0, 0.0]
    for _, instant in groupby(sorted(events), attrgetter("time")):
        instant = list(instant)
        for done, step in ((2, pump), (1, pump), (0, probe)):
            moved = steps_done[done] * (1 - np.prod([1 - step(event) for event in instant]))
            steps_done[done] -= moved
            steps_done[done + 1] += moved
    return float(steps_done[3])


@dataclass(frozen=True)
class Rule:
    name: str
    key: Callable
    within_ms: int
    threshold: float
    is_relevant: Callable
    probability: Callable
    ceiling: Callable  # Markov's inequality: cheap, and never below the probability
    quiet_ms: int = 0
    waits_for_all_sites: bool = False
    like: str = ""  # for a version of an added rule, the rule here that it copies
    since: float = -math.inf
    lasts_until: float = math.inf
    may_last_until: float = math.inf  # later, if the answer to its deletion was lost

    def reaches_threshold(self, probability):
        return probability >= self.threshold - TOLERANCE

    def holds_on(self, events):
        return (self.ceiling(events) > self.threshold - 1e-6
                and self.reaches_threshold(self.probability(events)))

    def window(self, events, end):
        return [event for event in events if end - self.within_ms < event.time <= end]

    def stands_for(self, alert_end, end):
        return end == alert_end or abs(end - alert_end) < self.quiet_ms

    def last_hit(self, events, ends):
        """The last of these sorted ends whose window is a hit, or None.

        More events never lower a probability, so one "no" on their union rules out many windows.
        """
        if not ends or not self.holds_on(
                [e for e in events if ends[0] - self.within_ms < e.time <= ends[-1]]):
            return None
        if len(ends) == 1:
            return ends[0]
        later = self.last_hit(events, ends[len(ends) // 2:])
        return later if later is not None else self.last_hit(events, ends[:len(ends) // 2])


RULES = {rule.name: rule for rule in [
    Rule("premium_roaming", attrgetter("caller"), 10 * MINUTE_MS, 0.8, lambda e: e.premium > 0,
         roaming, lambda events: sum(e.premium * e.duration for e in events) / 2401,
         quiet_ms=10 * MINUTE_MS),
    Rule("hot_number", attrgetter("callee"), 10 * MINUTE_MS, 0.8, lambda e: e.premium > 0,
         hot_number, lambda events: sum(e.premium for e in events) / 5000, quiet_ms=10 * MINUTE_MS),
    Rule("probe_then_pump", attrgetter("caller"), 5 * MINUTE_MS, 0.8,
         lambda e: probe(e) > 0 or pump(e) > 0, probe_then_pump,
         lambda events: min(sum(map(probe, events)), sum(map(pump, events)) / 2)),
    Rule("burst_abroad", attrgetter("caller"), MINUTE_MS, 0.9, lambda e: e.abroad > 0,
         lambda events: at_least(3, [e.abroad for e in events]),
         lambda events: sum(e.abroad for e in events) / 3, waits_for_all_sites=True),
]}

# Not in rules.sql: the strain scenario puts it. Nearly every call is a match.
BROAD = Rule("short_call", attrgetter("caller"), MINUTE_MS, 1, lambda e: e.duration < 600,
             lambda events: float(bool(events)), len)
KNOWN_RULES = {**RULES, BROAD.name: BROAD}
