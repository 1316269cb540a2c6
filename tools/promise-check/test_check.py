"""The evaluator against plain enumeration of worlds, and the checker against doctored records."""

import itertools
import math
import random
import unittest

from check import check
from evaluator import BROAD, RULES, Event, at_least
from faults import Faults
from history import History
from strain import FLOODING_PHONE

MEMBERS = {site: [site + letter for letter in "abc"] for site in ("s0", "s1", "s2", "s3")}
COORDINATORS = ["c0", "c1", "c2"]
CUT = {"label": "s3 cut off", "kind": "cut", "nodes": MEMBERS["s3"], "others": COORDINATORS,
       "begins": [50_000, 50_200], "ends": [70_000, 70_200]}


def is_roaming(calls):
    premium = [call for call in calls if call.premium]
    return len({call.site for call in premium}) >= 3 and sum(call.duration for call in premium) > 2400


def is_probe_then_pump(calls):
    return any(a.time < b.time < c.time and a.abroad and a.duration <= 5
               and all(call.premium and call.duration >= 600 for call in (b, c))
               for a, b, c in itertools.permutations(calls, 3))


def by_enumeration(events, is_true):
    outcomes = [[(e._replace(premium=premium, abroad=abroad),
                  (e.premium if premium else 1 - e.premium) * (e.abroad if abroad else 1 - e.abroad))
                 for premium in (0, 1) for abroad in (0, 1)] for e in events]
    return sum(math.prod(weight for _, weight in world) for world in itertools.product(*outcomes)
               if is_true([call for call, _ in world]))


class EvaluatorTest(unittest.TestCase):
    def test_agrees_with_enumerated_worlds(self):
        dice, positive = random.Random(1), set()
        for _ in range(60):
            events = [Event(dice.randrange(5), "a", "b", dice.choice([0, 5, 6, 599, 600, 1200, 1201, 3000]),
                            dice.random(), dice.random(), dice.choice(list(MEMBERS)), 0, 0, 0, 0)
                      for _ in range(5)]
            for name, is_true in (("premium_roaming", is_roaming), ("probe_then_pump", is_probe_then_pump),
                                  ("burst_abroad", lambda calls: sum(c.abroad for c in calls) >= 3)):
                exact = by_enumeration(events, is_true)
                self.assertAlmostEqual(RULES[name].probability(events), exact, delta=1e-12)
                self.assertGreaterEqual(RULES[name].ceiling(events), exact)
                positive |= {name} if exact else set()
        self.assertEqual(len(positive), 3)

    def test_cuts_a_flood_short_without_error(self):
        calls = [Event(0, "a", "b", 700, chance, 0, site, 0, 0, 0, 0)
                 for site, chance in [("s0", 0.9), *[("s1", 0.5)] * 50_000, ("s2", 0.8)]]
        self.assertAlmostEqual(RULES["premium_roaming"].probability(calls), 0.72, delta=1e-12)

    def test_counts_many_coins(self):
        self.assertAlmostEqual(at_least(5000, [0.5] * 9999), 0.5, delta=1e-11)


class Record:
    """A small honest record: two patterns, a roamer and a burst, around a cut of s3."""

    def __init__(self):
        self.notes, self.saved, self.log = [], {site: [] for site in MEMBERS}, []
        self.strain, self.faults = False, [CUT]
        early = [self.call("s3", 10_000, "+1", 3, 0.0, 1.0), self.call("s0", 11_000, "+1", 600, 0.9, 0.0),
                 self.call("s1", 12_000, "+1", 600, 1.0, 0.0)]
        self.first = self.verdict("probe_then_pump", early, 0.9, 12_500)
        unknown = self.call("s3", 54_000, "+2", 900, 1.0, 0.0)
        roamer = [self.call(f"s{n}", 55_000 + n, "+2", 900, 0.95, 0.0) for n in range(3)]
        self.partial = self.verdict("premium_roaming", roamer, 0.95**3, 55_500, unheard=["s3"])
        held = self.call("s2", 56_000, "+1", 600, 1.0, 0.0)
        burst = [self.call("s0", 57_000 + n, "+3", 30, 0.0, 1.0) for n in range(3)]
        self.revision = self.verdict("premium_roaming", [unknown, *roamer], 0.95**3 + 3 * 0.95**2 * 0.05,
                                     71_000, type="revision")
        self.held = self.verdict("probe_then_pump", [*early, held], 1.0, 71_000)
        self.burst = self.verdict("burst_abroad", burst, 1.0, 71_000)
        self.rules = self.answer("rules", {"rules": [
            {"name": name, "status": "pending", "unreachable": ["s3"]} for name in RULES]})
        self.key = self.answer("key", {"status": "pending", "probability": 0.0, "unheard": ["s3"]},
                               rule="premium_roaming", key="+3")
        self.pending = self.answer("pending", {"windows": [
            {"rule": "burst_abroad", "key": "+3", "end": 57_002, "at_least": 1.0, "waiting_for": ["s3"]}]})
        self.batch = self.notes[1]

    def list_as_pending(self, verdict, asked):
        window = {**verdict, "at_least": verdict["probability"], "waiting_for": ["s3"]}
        self.answer("pending", {"windows": [window]}, asked=asked, answered=asked + 10)

    def add_rule(self, live_from):
        self.answer("change", {"version": 1, "live_from": live_from}, method="PUT", attempts=1,
                    rule="added", like="burst_abroad", threshold=0.9)

    def alert_too_early(self):
        self.add_rule(58_000)
        self.log.append({**self.burst, "rule": "added", "version": 1, "id": "added"})

    def alert_after_the_end(self):
        self.add_rule(50_000)
        self.answer("change", {"effective_at": 57_000}, method="DELETE", attempts=1, rule="added")
        self.log.append({**self.burst, "rule": "added", "version": 1, "id": "added", "as_of": 56_900})

    def stall_without_coordinators(self):
        """One slow batch among so many is within the p99 of the whole run."""
        for time in range(20_000, 30_000, 20):
            self.call("s0", time, "+8", 30, 0.0, 0.0)
        self.call("s0", 81_000, "+8", 30, 0.0, 0.0)
        self.notes[-1]["attempts"][0][2] = 84_000
        self.faults.append({"label": "all down", "kind": "down", "nodes": COORDINATORS,
                            "begins": [80_000, 80_000], "ends": [84_000, 84_000]})

    def lag(self, **shown):
        """The broad rule is put, raises one alert 9 s late, shows this meanwhile, and catches up."""
        self.strain = True
        self.answer("change", {"version": 1, "live_from": 84_000}, method="PUT", attempts=1,
                    rule=BROAD.name, like=BROAD.name, threshold=1)
        self.verdict(BROAD.name, [self.call("s0", 85_000, "+7", 30, 0.0, 0.0)], 1.0, 94_000, version=1)
        for asked, status in ((90_000, shown), (96_000, {})):
            self.answer("rules", {"rules": [{"name": name, "status": "live", "unreachable": [],
                                             **(status if name == BROAD.name else {})} for name in [*RULES, BROAD.name]]},
                        asked=asked, answered=asked + 10)
        return self

    def hide_a_flood(self):
        calls = [self.call(f"s{n}", 20_000 + n, FLOODING_PHONE, 900, 1.0, 0.0) for n in range(3)]
        self.verdict("premium_roaming", calls, 1.0, 30_000)
        self.answer("pending", {"windows": []}, asked=26_000, answered=26_010)

    def name_while_saving(self, site):
        self.first.update(unheard=[site])
        for time in range(10_000, 13_000, 250):
            self.call(site, time, "+8", 30, 0.0, 0.0)

    def call(self, site, time, caller, duration, premium, abroad):
        row, seq = [time, caller, "+9", duration, premium, abroad], len(self.saved[site])
        self.saved[site].append([seq, time + 5, *row])
        self.notes.append({
            "note": "batch", "site": site, "key": f"{site}-{time}", "clock": "skewed", "due": time,
            "offset": 4_000, "clock_set": 0, "attempts": [[site + "a", time, time + 10, 200]],
            "answer": {"site": site, "first": seq, "count": 1, "saved_at": time + 5, "shift": -4_000},
            "rows": [[time + 4_000, *row[1:]]]})
        return dict(zip(Event._fields, [*row, site, seq]))

    def verdict(self, rule, events, probability, seen, **fields):
        key, end = events[-1]["caller"], events[-1]["time"]
        self.log.append({"type": "alert", "id": f"{rule}/{key}/{end}", "rule": rule, "key": key, "end": end,
                         "probability": probability, "as_of": seen - 100, "unheard": [], "events": events,
                         "seen": seen, **fields})
        return self.log[-1]

    def answer(self, kind, body, **fields):
        self.notes.append({"note": kind, "node": "c0", "asked": 62_000, "answered": 62_010, "status": 200,
                           "body": body, **fields})
        return body

    def broken(self):
        notes = [{"note": "page", "site": site, "rows": rows} for site, rows in self.saved.items()]
        notes += [{"note": "read_back", "site": site, "digest": "", "complete": True}
                  for site, members in MEMBERS.items() for _ in members]
        notes += [{"note": "log_end", "node": node, "next": len(self.log)} for node in COORDINATORS]
        notes += [{"note": "record", "node": "c0", "seen": record["seen"], "record": {**record, "offset": offset}}
                  for offset, record in enumerate(self.log)]
        history = History({"start_ms": 0, "end_ms": 90_000, "settled_ms": 99_000, "sites": list(MEMBERS),
                           "members": MEMBERS, "coordinators": COORDINATORS, "voters": COORDINATORS,
                           "strain": self.strain},
                          notes + self.notes)
        return {promise.split()[0] for promise in check(history, Faults(self.faults, history)).broken}


DOCTORINGS = [
    ("S1", lambda r: r.batch["attempts"].append(["s0b", 0, 0, 503])),
    ("S2", lambda r: r.saved["s2"].pop()),
    ("S2", lambda r: r.batch["rows"][0].__setitem__(4, 0.9000000001)),
    ("S3", lambda r: r.saved["s2"].append([2, *r.saved["s2"][1][1:]])),
    ("S4", lambda r: r.notes.append({"note": "read_back", "site": "s0", "digest": "x", "complete": True})),
    ("S5", lambda r: r.answer("repeat", {"first": 7}, altered=False, first_answer={"first": 0})),
    ("S6", lambda r: r.answer("newest", {"events": []}, seq=0, saved_at=5)),
    ("S7", lambda r: r.answer("bad", {"first": 7})),
    ("S8", lambda r: r.batch["attempts"][0].__setitem__(2, 11_400)),
    ("S9", lambda r: r.stall_without_coordinators()),
    ("C1", lambda r: r.batch["answer"].update(saved_at=11_400)),
    ("C4", lambda r: r.batch.update(offset=4_300)),
    ("M1", lambda r: r.log.remove(r.first)),
    ("M1", lambda r: r.log.remove(r.held)),
    ("M2", lambda r: r.first.update(seen=14_100)),
    ("M2", lambda r: r.held.update(seen=75_300)),
    ("M3", lambda r: r.log.append({"type": "gap", "seen": 80_000})),
    ("M4", lambda r: r.partial.update(seen=58_000)),
    ("F1", lambda r: r.first.update(probability=0.9 + 2e-9)),
    ("F1", lambda r: r.first.update(as_of=12_004)),
    ("F2", lambda r: r.first.update(end=12_001)),
    ("F3", lambda r: r.first["events"][0].update(seq=9)),
    ("F3", lambda r: r.first["events"].append(r.first["events"][0])),
    ("F4", lambda r: r.first.update(unheard=["s2"])),
    ("F5", lambda r: r.name_while_saving("s2")),
    ("E1", lambda r: r.notes.append(
        {"note": "record", "node": "c1", "seen": 80_000, "record": {**r.held, "offset": 0}})),
    ("E2", lambda r: r.notes.append({"note": "log_end", "node": "c1", "next": 1})),
    ("E3", lambda r: r.log.append(r.first)),
    ("E3", lambda r: r.revision.update(type="alert", id="other", end=55_001)),
    ("R1", lambda r: r.revision.update(id="other")),
    ("R2", lambda r: r.log.remove(r.revision)),
    ("R2", lambda r: r.revision.update(unheard=["s0"])),
    ("R3", lambda r: r.log.append(r.revision)),
    ("P1", lambda r: r.rules["rules"][0].update(status="live")),
    ("P2", lambda r: r.key.update(status="clear")),
    ("P3", lambda r: r.held.update(unheard=["s3"])),
    ("P4", lambda r: r.burst.update(seen=58_000)),
    ("P5", lambda r: r.pending["windows"].clear()),
    ("P6", lambda r: r.pending["windows"][0].update(end=57_001)),
    ("P8", lambda r: r.key.update(probability=0.5)),
    ("P9", lambda r: r.list_as_pending(r.partial, 55_100)),
    ("P10", lambda r: r.list_as_pending(r.held, 58_000)),
    ("V1", lambda r: r.answer("change", {}, method="PUT", attempts=1, status=409)),
    ("V2", lambda r: r.alert_too_early()),
    ("V2", lambda r: r.alert_after_the_end()),
    ("V1", lambda r: r.add_rule(None)),
    ("M1", lambda r: r.add_rule(50_000)),
    ("V3", lambda r: r.answer("change", {}, method="PUT", attempts=1, prepared=123_000)),
    ("V4", lambda r: r.rules["rules"][0].update(live_from=63_000)),
    ("L1", lambda r: r.lag()),
    ("L2", lambda r: r.lag().rules["rules"][0].update(lag_ms=3_000)),
    ("L3", lambda r: r.lag()),
    ("L4", lambda r: r.lag().batch["attempts"].insert(0, ["s0a", 11_000, 11_001, 429])),
    ("K1", lambda r: r.hide_a_flood()),
    ("P11", lambda r: r.rules["rules"][0].update(unreachable=["s2", "s3"])),
]


class CheckerTest(unittest.TestCase):
    def test_passes_an_honest_record(self):
        self.assertEqual(Record().broken(), set())

    def test_passes_a_rule_that_says_it_lags(self):
        self.assertEqual(Record().lag(status="lagging", lag_ms=5_000).broken(), set())

    def test_catches_each_doctoring(self):
        for number, (promise, doctor) in enumerate(DOCTORINGS):
            with self.subTest(number=number, promise=promise):
                record = Record()
                doctor(record)
                self.assertIn(promise, record.broken())


if __name__ == "__main__":
    unittest.main()
