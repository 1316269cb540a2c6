"""What the injected faults excuse, and what they oblige the cluster to say.

Nobody knows to the millisecond when a fault took effect, so each edge is a pair of bounds. An
excuse gets the widest reading of them, and an obligation the narrowest.
"""

import math
from itertools import combinations
from typing import NamedTuple

ALERT_MS = 2_000
RETURN_MS = 5_000
LONG_CUT_MS = 60_000
ELECTION_MS = 5_000
COORDINATORS = "the coordinators"


class Outage(NamedTuple):
    place: str  # a site, or COORDINATORS
    may_begin: float
    has_begun: float
    may_end: float
    has_ended: float

    @property
    def excused_until(self):
        is_long = self.has_ended - self.may_begin >= LONG_CUT_MS
        return self.has_ended + (LONG_CUT_MS if is_long else RETURN_MS)


class Faults:
    def __init__(self, listed, history):
        self.listed, self.run = listed, history.run
        self.ready = history.answers("ready")
        self.outages = [outage for site, members in self.run["members"].items()
                        for outage in self._cuts(site, members) + self.lost_majorities(site, members)]
        self.outages += self.lost_majorities(COORDINATORS, self.run["voters"])
        self.outages.sort(key=lambda outage: outage.may_begin)

    def ready_again(self, node, fault):
        return min((note["answered"] for note in self.ready
                    if note["node"] == node and note["asked"] >= fault["ends"][1]), default=math.inf)

    def is_cut(self, fault, nodes, others):
        sides = set(fault["nodes"]), set(fault.get("others", ()))
        return fault["kind"] == "cut" and any(
            set(nodes) <= one and set(others) <= other for one, other in (sides, sides[::-1]))

    def _cuts(self, site, members):
        return [Outage(site, *fault["begins"], *fault["ends"]) for fault in self.listed
                if self.is_cut(fault, members, self.run["coordinators"])]

    def lost_majorities(self, place, group):
        """Spans in which too few of a group are up, awake and joined to the rest of it."""
        absences = [(node, Outage(place, *fault["begins"], fault["ends"][0], self.ready_again(node, fault)))
                    for fault in self.listed for node in group
                    if (fault["kind"] in ("down", "pause") and node in fault["nodes"])
                    or self.is_cut(fault, [node], set(group) - {node})]
        needed, found = len(group) - len(group) // 2, []
        for chosen in combinations(absences, needed):
            nodes, spans = zip(*chosen)
            _, may_begin, has_begun, may_end, has_ended = zip(*spans)
            if len(set(nodes)) == needed and max(may_begin) < min(has_ended):
                found.append(Outage(place, max(may_begin), max(has_begun), min(may_end), min(has_ended)))
        return list(set(found))

    def deadline(self, completed, sites):
        """When the alert is due for a match that was completed then, and needs these sites."""
        due = completed + ALERT_MS
        for outage in self.outages:
            if (outage.place in sites or outage.place == COORDINATORS) and outage.may_begin <= due:
                due = max(due, outage.excused_until)
        return due

    def surely_out(self, since, until):
        return [outage for outage in self.outages if outage.place != COORDINATORS
                and outage.has_begun <= since and until <= outage.may_end]

    def may_be_unheard(self, site, since, until):
        """Whether the site may have been cut off, or between leaders, at some time in the span."""
        members = set(self.run["members"][site])
        return any(outage.place == site and outage.may_begin <= until and since <= outage.excused_until
                   for outage in self.outages) or any(
            self.harms(fault, members) and fault["begins"][0] <= until
            and since <= fault["begins"][1] + ELECTION_MS for fault in self.listed)

    def may_be_cut(self, site, since, until):
        """Whether a member was cut off in the span, or too shortly before it."""
        members = set(self.run["members"][site])
        return any(self.parts(fault, members) and fault["begins"][0] <= until
                   and since <= Outage(site, *fault["begins"], *fault["ends"]).excused_until
                   for fault in self.listed)

    def parts(self, fault, members):
        """Whether a cut parts some of these from every coordinator."""
        return any(self.is_cut(fault, [member], self.run["coordinators"]) for member in members)

    def harms(self, fault, members):
        """Whether a fault hits machines of a group, and not just its clocks or its link to others."""
        inside = members & set(fault["nodes"])
        if fault["kind"] == "cut":
            return bool(inside and members & set(fault["others"]))
        return bool(inside) and fault["kind"] != "clock"

    def near(self, moment_ms):
        """The faults in force at a moment or shortly before it, in words."""
        return list(dict.fromkeys(fault["label"] for fault in self.listed
                                  if fault["begins"][0] - ALERT_MS <= moment_ms <= fault["ends"][1] + 12_000))
