"""What is sent: innocent calls as load, and planted stories that match a rule or just miss it.

A row is [time, caller, callee, duration, premium, abroad]. The checker never learns what a story
was meant to be; it works that out from the saved events.
"""

import random
from typing import NamedTuple

COLUMNS = ["time", "caller", "callee", "duration", "premium", "abroad"]
PLAIN, SKEWED, STEPPING = SENDERS = ("plain", "skewed", "stepping")
PHONES_PER_SITE = 50_000
HOT_NUMBER_EVERY_MS = 45_000


class Planted(NamedTuple):
    send_ms: int  # from the start of the run
    site: str
    sender: str
    row: list  # its time is from the start of the run too


def innocent_row(dice, site_index, site_count, time_ms):
    home = site_index if dice.random() < 0.95 else dice.randrange(site_count)
    doubt = dice.random()
    premium = dice.random() * (1 if doubt < 0.003 else 0.3 if doubt < 0.03 else 0.004)
    abroad = dice.random() if dice.random() < 0.01 else 0.0
    return [time_ms, f"+385{home}{dice.randrange(PHONES_PER_SITE):07}",
            f"+386{dice.randrange(300_000):07}", int(dice.expovariate(1 / 120)), premium, abroad]


class Stories:
    """All planted calls of a run. The same arguments give the same calls in every process."""

    def __init__(self, seed, sites, length_ms, stories_per_second):
        self.dice, self.sites = random.Random(seed), sites
        self.calls, self.keys = [], []
        plots = [("premium_roaming", self._roaming), ("probe_then_pump", self._probe_then_pump),
                 ("premium_roaming", self._roaming), ("probe_then_pump", self._probe_then_pump),
                 ("burst_abroad", self._burst)]
        for number in range(int(length_ms / 1000 * stories_per_second)):
            start_ms, caller = int(number * 1000 / stories_per_second), f"+3877{number:07}"
            rule, plot = self.dice.choice(plots)
            self.keys.append((start_ms, rule, caller))
            self._deliver(start_ms, caller, plot())
        for number, start_ms in enumerate(range(5_000, length_ms, HOT_NUMBER_EVERY_MS)):
            self._hot_number(start_ms, number)
        self.calls = sorted(call for call in self.calls if call.send_ms < length_ms)

    def _likely(self):
        return self.dice.choice([1.0, self.dice.uniform(0.97, 1), self.dice.uniform(0.85, 1)])

    def _roaming(self):
        """Long calls at two or more sites, whose total lies around the rule's 2,400 s."""
        dice = self.dice
        sites = dice.sample(self.sites, min(len(self.sites), dice.choice([2, 3, 3, 3, 4])))
        sites += dice.choices(sites, k=dice.randrange(3))
        total = dice.choice([2400, 2401, 2700, 3600, 5000])
        durations = [total // len(sites)] * len(sites)
        durations[0] += total % len(sites)
        span_ms = dice.choice([1_000, 8_000, 40_000, 120_000])
        steps = [(dice.randrange(span_ms), site, duration, self._likely(), 0.0)
                 for site, duration in zip(sites, durations)]
        if dice.random() < 0.4:
            steps.append((dice.randrange(span_ms), dice.choice(self.sites), 20, 0.01, 0.0))
        return steps

    def _probe_then_pump(self):
        """Steps a second apart, in the right or a wrong order, and sometimes more pumps later."""
        dice = self.dice
        probe, first, second = dice.choice([(0, 1000, 2000)] * 4 + [
            (1000, 0, 2000), (2000, 0, 1000), (0, 1000, 1000), (0, 15_000, 30_000)])
        pumps = [first, second] + [dice.randrange(3_000, 60_000) for _ in range(dice.randrange(3))]
        return [(probe, dice.choice(self.sites), dice.choice([1, 3, 5, 5, 6]), 0.0, self._likely())] + [
            (at_ms, dice.choice(self.sites), dice.choice([600] * 4 + [599]), self._likely(), 0.0)
            for at_ms in pumps]

    def _burst(self):
        """Calls abroad, of which the last may lie just on or just off the window's edge."""
        last_ms = self.dice.choice([2_000, 2_000, 5_000, 20_000, 59_999, 60_000])
        return [(at_ms, self.dice.choice(self.sites), 30, 0.0, self._likely())
                for at_ms in (0, self.dice.randrange(last_ms), last_ms)]

    def _deliver(self, start_ms, caller, steps):
        """Most stories are sent as they happen; some in disorder, far too late or a bit early."""
        dice = self.dice
        disorder_ms, backdated_ms = dice.choice(
            [(0, 0)] * 7 + [(20_000, 0), (5_000, dice.randrange(3_000_000)), (0, -20_000)])
        senders = dice.choice([SENDERS, SENDERS, [PLAIN]])
        for at_ms, site, duration, premium, abroad in steps:
            row = [start_ms + at_ms - backdated_ms, caller, f"+882{dice.randrange(10**6):07}",
                   duration, premium, abroad]
            send_ms = start_ms + at_ms + dice.randint(0, disorder_ms)
            self.calls.append(Planted(send_ms, site, dice.choice(senders), row))

    def _hot_number(self, start_ms, number):
        """Enough callers for a match, or for every third number about 50 too few."""
        dice, callee = self.dice, f"+8819{number:07}"
        callers = 5_210 if number % 3 == 2 else 5_600
        self.keys.append((start_ms + 25_000, "hot_number", callee))
        for caller in [*range(callers), *range(20)]:
            at_ms = start_ms + dice.randrange(30_000)
            row = [at_ms, f"+3878{number:03}{caller:05}", callee, 30, dice.uniform(0.9, 1), 0.0]
            self.calls.append(Planted(at_ms, dice.choice(self.sites), dice.choice(SENDERS), row))
