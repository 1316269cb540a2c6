"""Promise 6: a rule that lags and a key that floods say so, and hold up nobody else."""

import bisect
from itertools import accumulate

from evaluator import BROAD, RULES
from faults import ALERT_MS
from strain import FLOODING_PHONE


def may_be_late(rule, key):
    return rule.like == BROAD.name or key == FLOODING_PHONE


def overdue_during(spans):
    """A test of whether one alert was overdue from 2 s before a question until 2 s after its answer."""
    spans = sorted(spans)
    last_seen = list(accumulate((seen for _, seen in spans), max))

    def test(note):
        count = bisect.bisect(spans, (note["asked"] - ALERT_MS,))
        return count and last_seen[count - 1] > note["answered"] + ALERT_MS

    return test


def check_lateness_is_shown(history, late, report):
    """`late` holds the rule, the key, the deadline and the arrival of each alert that was allowed to be late."""
    broad_is_overdue = overdue_during((due, seen) for rule, _, due, seen in late if rule.like == BROAD.name)
    for note in filter(broad_is_overdue, history.answers("rules")):
        for rule in (rule for rule in note["body"]["rules"] if rule["name"] == BROAD.name):
            report.hold("L1 a rule whose alerts are overdue says that it lags",
                        "lag_ms" in rule and rule["status"] == ("pending" if rule["unreachable"] else "lagging"),
                        note["asked"], lambda: f"{note['node']} says {rule}")
    flood_is_overdue = overdue_during((due, seen) for rule, _, due, seen in late if rule.like != BROAD.name)
    for note in filter(flood_is_overdue, history.answers("pending")):
        report.hold("K1 a flooding key whose alert is overdue is listed as pending",
                    any(window["key"] == FLOODING_PHONE for window in note["body"]["windows"]),
                    note["asked"], lambda: f"{note['node']} lacks it")


def check_others_go_on(history, faults, report):
    if not history.run.get("strain"):
        return
    answers = sorted(history.answers("rules"), key=lambda note: note["asked"])
    for note in answers:
        for rule in (rule for rule in note["body"]["rules"] if rule["name"] in RULES):
            report.hold("L2 no rule of rules.sql lags", "lag_ms" not in rule, note["asked"],
                        lambda: f"{note['node']} says {rule}")
    broad = [(note, rule) for note in answers for rule in note["body"]["rules"] if rule["name"] == BROAD.name]
    lagging = [note["asked"] for note, rule in broad if rule["status"] == "lagging"]
    for moment_ms in lagging:
        report.measure("moments at which the broad rule lagged, s", (moment_ms - history.run["start_ms"]) / 1000)
    report.hold("L3 the broad rule lags, and then catches up",
                lagging and any(rule["status"] == "live" and note["asked"] > lagging[0] + ALERT_MS for note, rule in broad),
                history.run["end_ms"], lambda: f"it lagged in {len(lagging)} of {len(broad)} answers")
    for batch in history.notes["batch"]:
        report.hold("L4 no source is refused for one rule or one key",
                    all(status != 429 for *_, status in batch["attempts"]), batch["due"],
                    lambda: f"{batch['key']}: {batch['attempts']}")


CHECKS = [check_others_go_on]
