"""Promise 2: every match gets its alert in time, or is listed as pending while it must wait."""

import bisect
import math
from collections import defaultdict
from typing import NamedTuple

from check_isolation import check_lateness_is_shown, may_be_late
from faults import ALERT_MS, COORDINATORS


class Completion(NamedTuple):
    moment: float  # the acknowledgement that first made one of some windows a hit
    end: int


def completion(rule, events, ends):
    def hit_by(moment):
        known = [event for event in events if event.acknowledged <= moment]
        return rule.last_hit(known, sorted({event.time for event in known} & ends))

    if hit_by(math.inf) is None:
        return None
    moments = sorted({event.acknowledged for event in events})
    moment = moments[bisect.bisect_left(moments, True, key=lambda m: hit_by(m) is not None)]
    return Completion(moment, hit_by(moment))


def matches(history):
    """Each key's window ends, grouped by the first alert that stands for them, or by None."""
    for name, rule in history.rules.items():
        for key, events in history.relevant[name].items():
            if not any(rule.since <= event.time < rule.lasts_until for event in events) or not rule.holds_on(events):
                continue
            alerts, groups = history.alerts.get((name, key), []), defaultdict(set)
            for end in {event.time for event in events if rule.since <= event.time < rule.lasts_until}:
                groups[next((n for n, a in enumerate(alerts) if rule.stands_for(a["end"], end)), None)].add(end)
            for number, ends in groups.items():
                yield rule, key, events, ends, None if number is None else alerts[number]


def check_matches(history, faults, report):
    listings, late = history.answers("pending"), []
    for rule, key, events, ends, alert in matches(history):
        completed = completion(rule, events, ends)
        if completed is None:
            continue
        # An event may be dated ahead, and so be saved before the version that judges it was made.
        in_force = rule.since - history.lead_ms(completed.moment)
        completed = completed._replace(moment=max(completed.moment, in_force))
        name = f"{rule.name} {key} end={completed.end}"
        if not report.hold("M1 every match is alerted", alert, completed.moment, lambda: name):
            continue
        seen = alert["seen"]
        sites = set(history.run["sites"]) if rule.waits_for_all_sites else {
            event.site for event in rule.window(events, completed.end)
            if event.sent <= min(seen, completed.moment + ALERT_MS)}
        due = faults.deadline(completed.moment, sites)
        if may_be_late(rule, key):
            report.measure(f"{rule.like or rule.name} alert latency where it may be late, ms", seen - completed.moment)
            late += [(rule, key, due, seen)] if seen > due else []
            continue
        if due == completed.moment + ALERT_MS:
            report.measure(f"{'an added rule' if rule.like else rule.name} alert latency with no excuse, ms", seen - completed.moment)
        report.hold("M2 the alert comes in 2 s, or 5 s after its sites return", seen <= due, completed.moment,
                    lambda: f"{name} took {seen - completed.moment} ms, {seen - due:.0f} too many; sites "
                            f"{sorted(sites)}, offset {alert['offset']}, unheard {alert['unheard']}, "
                            f"as_of {alert['as_of']}, raised_at {alert.get('raised_at')}, seen {seen}")
        for outage in faults.outages:
            if outage.place != COORDINATORS and outage.has_begun < seen and completed.moment < outage.may_end:
                check_without_site(rule, key, events, ends, in_force, seen, outage, listings, faults, report)
    check_lateness_is_shown(history, late, report)


def check_without_site(rule, key, events, ends, in_force, seen, outage, listings, faults, report):
    """What is owed during an outage for a match that the other sites prove by themselves."""
    proved = completion(rule, [event for event in events if event.site != outage.place], ends)
    if proved is None or proved.moment > outage.may_end:
        return
    proved = proved._replace(moment=max(proved.moment, in_force))
    name, window = f"{rule.name} {key} end={proved.end}", rule.window(events, proved.end)
    due = faults.deadline(proved.moment, {event.site for event in window} - {outage.place})
    unknowable = all(event.sent > outage.has_begun for event in window if event.site == outage.place)
    if unknowable and not rule.waits_for_all_sites and due < outage.may_end:
        report.hold("M4 a site that nothing shows to take part delays no alert", seen <= due, proved.moment,
                    lambda: f"{name} took {seen - proved.moment} ms with {outage.place} away")
    since, until = max(due, outage.has_begun + ALERT_MS), min(outage.may_end, seen - ALERT_MS)
    for note in listings if since < until else ():
        if since < note["asked"] and note["answered"] < until:
            listed = any(w["rule"] == rule.name and w["key"] == key and outage.place in w["waiting_for"]
                         for w in note["body"]["windows"])
            report.hold("P5 a hit that waits for a site is listed as pending", listed, note["asked"],
                        lambda: f"{note['node']} lacks {name}, proved {note['asked'] - proved.moment} ms before")


CHECKS = [check_matches]
