"""The strain scenario: the main rule is replaced, a broad rule meets a surge, and one phone floods.

The surge and the flood are sent by a sender that also carries stories, so a 429 for it would show.
All moments are in milliseconds from the start of the load.
"""

import asyncio
from typing import NamedTuple

from changing import Changes
from client import sleep_until
from evaluator import BROAD
from traffic import innocent_row

FLOODING_PHONE = "+38790000001"
BROAD_PUT_MS, BROAD_DELETED_MS = 2_000, 160_000
REPLACEMENTS = [(10_000, 0.7), (38_000, 0.9), (75_000, 0.75), (112_000, 0.8)]
ACCOMPLICES_MS = 115_000
MAIN_RULE = ("CREATE RULE premium_roaming ON calls PARTITION BY caller WITHIN 10 MINUTES WHERE premium HAVING"
             " COUNT(DISTINCT site) >= 3 AND SUM(duration) > 2400 WITH PROBABILITY >= {threshold} QUIET 10 MINUTES")
BROAD_RULE = f"CREATE RULE {BROAD.name} ON calls PARTITION BY caller WITHIN 1 MINUTE WHERE duration < 600 HAVING COUNT(*) >= 1"


class Burst(NamedTuple):
    site_index: int
    since_ms: int
    until_ms: int
    rate: int

    def calls(self, site_index, at_ms, span_ms):
        is_on = site_index == self.site_index and self.since_ms <= at_ms < self.until_ms
        return range(self.rate * span_ms // 1000 if is_on else 0)


SURGE = Burst(1, 25_000, 55_000, 4_000)
FLOOD = Burst(2, 100_000, 120_000, 2_500)


def strained_site(run_sites, at_ms):
    """The site whose burst is under way or comes next, or else the last one."""
    return run_sites[(SURGE if at_ms < FLOOD.since_ms - 15_000 else FLOOD).site_index]


def extra_rows(run, site, dice, due_ms, span_ms):
    """What the bursts add to one batch. Two calls elsewhere make the flooding phone a match."""
    index, at_ms = run.sites.index(site), due_ms - run.start_ms

    def innocent():
        return innocent_row(dice, index, len(run.sites), due_ms - dice.randrange(span_ms))

    def long_call():
        time_ms, _, callee, *_ = innocent()
        return [time_ms, FLOODING_PHONE, callee, 700, 0.97, 0.0]

    is_accomplice = index < FLOOD.site_index and 0 <= at_ms - ACCOMPLICES_MS < span_ms
    return ([innocent() for _ in SURGE.calls(index, at_ms, span_ms)]
            + [long_call() for _ in range(len(FLOOD.calls(index, at_ms, span_ms)) + is_accomplice)])


class StrainChanges(Changes):
    async def record(self):
        await asyncio.gather(self._replace_main_rule(), self._try_broad_rule())

    async def _replace_main_rule(self):
        for at_ms, threshold in REPLACEMENTS:
            await sleep_until(self.run.start_ms + at_ms)
            await self._change("PUT", "/v1/rules/premium_roaming", MAIN_RULE.format(threshold=threshold),
                               rule="premium_roaming", like="premium_roaming", threshold=threshold)

    async def _try_broad_rule(self):
        path = f"/v1/rules/{BROAD.name}"
        await sleep_until(self.run.start_ms + BROAD_PUT_MS)
        await self._change("PUT", path, BROAD_RULE, rule=BROAD.name, like=BROAD.name, threshold=1)
        await sleep_until(self.run.start_ms + BROAD_DELETED_MS)
        await self._change("DELETE", path, "", rule=BROAD.name)
