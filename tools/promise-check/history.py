"""A record, read back and indexed for the checks."""

import bisect
import json
import math
import statistics
from collections import defaultdict
from dataclasses import replace
from functools import cached_property

from evaluator import KNOWN_RULES, RULES, Event

QUICK_ANSWER_MS = 80
SAVING_SLICE_MS = 250
CHANGE_TAKES_MS = 3_000


def acknowledged_at(batch):
    return batch["attempts"][-1][2]


class History:
    def __init__(self, run, notes):
        self.run, self.notes = run, defaultdict(list)
        for note in notes:
            self.notes[note["note"]].append(note)
        self.batches = [b for b in self.notes["batch"] if b["attempts"][-1][3] == 200]
        self.rules = self._versions()
        self._name_versions()

    def _versions(self):
        """The rules of rules.sql, and each version that was put, as a rule named NAME@VERSION."""
        added, in_force = dict(RULES), {name: name for name in RULES}
        for note in self.notes["change"]:
            if "rule" not in note or note["status"] == 400:
                continue
            is_known = 200 <= note["status"] < 300
            effective = note["body"]["live_from" if note["method"] == "PUT" else "effective_at"] if is_known else None
            if is_known and effective is None:
                continue
            earliest, latest = [effective] * 2 if is_known else (
                note["asked"] + self.lead_ms(note["asked"]),
                note["answered"] + self.lead_ms(note["answered"]) + CHANGE_TAKES_MS)
            if old := in_force.pop(note["rule"], None):
                added[old] = replace(added[old], lasts_until=earliest, may_last_until=latest)
            if is_known and note["method"] == "PUT":
                name = in_force[note["rule"]] = f"{note['rule']}@{note['body']['version']}"
                like = KNOWN_RULES[note["like"]]
                added[name] = replace(like, name=name, like=like.name,
                                      quiet_ms=like.quiet_ms if note["rule"] == like.name else 0,
                                      threshold=note["threshold"], since=earliest)
        return added

    def _name_versions(self):
        for record in (note["record"] for note in self.notes["record"]):
            if record["type"] != "gap":
                name = f"{record['rule']}@{record.get('version')}"
                if name in self.rules or record["rule"] not in RULES:
                    record["rule"] = name
        for window in (w for note in self.answers("pending") for w in note["body"]["windows"]):
            window["rule"] = self.version_at(window["rule"], window["end"]).name

    def version_at(self, name, end):
        versions = [rule for rule in self.rules.values() if rule.name.partition("@")[0] == name]
        return next((rule for rule in versions if end < rule.lasts_until), versions[-1])

    @staticmethod
    def read(folder):
        notes = (json.loads(line) for path in sorted(folder.glob("*.jsonl"))
                 for line in path.read_text().splitlines())
        return History(json.loads((folder / "run.json").read_text()), notes)

    def answers(self, kind):
        return [note for note in self.notes[kind] if note["status"] == 200]

    @cached_property
    def saved(self):
        """For each site, the events that it served at the end, by their numbers."""
        owners = {site: {} for site in self.run["sites"]}
        for batch in self.batches:
            first, times = batch["answer"]["first"], (batch["due"], acknowledged_at(batch))
            owners[batch["site"]].update(dict.fromkeys(range(first, first + len(batch["rows"])), times))
        saved = {site: {} for site in owners}
        for page in self.notes["page"]:
            site = page["site"]
            for seq, saved_at, *columns in page["rows"]:
                times = owners[site].get(seq, (0, math.inf))
                saved[site][seq] = Event(*columns, site, seq, saved_at, *times)
        return saved

    @cached_property
    def relevant(self):
        """For each rule and key, the relevant events."""
        index = {name: defaultdict(list) for name in {rule.like or rule.name for rule in self.rules.values()}}
        for name, rule in ((name, KNOWN_RULES[name]) for name in index):
            for events in self.saved.values():
                for event in filter(rule.is_relevant, events.values()):
                    index[name][rule.key(event)].append(event)
        return {name: index[rule.like or name] for name, rule in self.rules.items()}

    def events_of(self, rule_name, key):
        return self.relevant[rule_name].get(key, [])

    @cached_property
    def log(self):
        """The alert log in order. Each record has `seen`: when any coordinator first served it."""
        first = {}
        for note in sorted(self.notes["record"], key=lambda note: note["seen"]):
            first.setdefault(note["record"]["offset"], {**note["record"], "seen": note["seen"]})
        return [first[offset] for offset in sorted(first)]

    @cached_property
    def alerts(self):
        """For each rule and key, its alerts in the log's order. The versions of a rule share them."""
        alerts = defaultdict(list)
        for record in self.log:
            if record["type"] == "alert":
                for name in self.rules:
                    if name.partition("@")[0] == record["rule"].partition("@")[0]:
                        alerts[name, record["key"]].append(record)
        return dict(alerts)

    @cached_property
    def saving_slices(self):
        """Pairs of a site and a slice of time in which it was sent a new batch, and acknowledged it."""
        return {(batch["site"], acknowledged_at(batch) // SAVING_SLICE_MS) for batch in self.batches
                if batch["attempts"][0][1] // SAVING_SLICE_MS == acknowledged_at(batch) // SAVING_SLICE_MS}

    def kept_saving(self, site, since, until):
        """Whether the site showed all through the span that it had a leader."""
        return all((site, number) in self.saving_slices
                   for number in range(int(since // SAVING_SLICE_MS), int(until // SAVING_SLICE_MS) + 1))

    @cached_property
    def leads(self):
        """Pairs of a second and how far cluster time was ahead of the recorder's clock in it.

        A quickly answered batch pins its `saved_at` between two readings of the recorder's clock.
        """
        samples = defaultdict(list)
        for batch in self.batches:
            (_, asked, answered, _), *retries = batch["attempts"]
            if not retries and answered - asked <= QUICK_ANSWER_MS:
                samples[asked // 1000 * 1000].append(batch["answer"]["saved_at"] - (asked + answered) / 2)
        return sorted((second, statistics.median(leads)) for second, leads in samples.items())

    def lead_ms(self, moment_ms):
        return self.leads[max(0, bisect.bisect(self.leads, (moment_ms, math.inf)) - 1)][1]
