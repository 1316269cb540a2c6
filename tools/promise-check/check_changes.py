"""Changes of streams and rules. The other checks treat each version of a rule as a rule of its own."""

import math

from check_log import describe, verdicts
from check_saved import CLOCK_ERROR_MS

PREPARATION_MS = 60_000


def check_changes(history, faults, report):
    for note in history.notes["change"]:
        was_deleted_before = (note["method"], note["status"]) == ("DELETE", 404) and note["attempts"] > 1
        took_effect = 200 <= note["status"] < 300 and ("like" not in note or note["body"]["live_from"] is not None)
        report.hold("V1 a good change is accepted in the end", took_effect or was_deleted_before,
                    note["asked"], lambda: str(note))
        if "prepared" in note:
            took_ms = note["prepared"] - note["answered"]
            report.measure("preparation of a version, ms", took_ms)
            report.hold("V3 preparing takes at most 60 s", took_ms <= PREPARATION_MS, note["asked"], lambda: str(note))
    for note in history.answers("rules"):
        latest = note["answered"] + history.lead_ms(note["answered"]) + CLOCK_ERROR_MS
        report.hold("V4 live_from is never in the future",
                    all((rule.get("live_from") or 0) <= latest for rule in note["body"]["rules"]),
                    note["asked"], lambda: str(note))
    for record in verdicts(history):
        rule = history.rules[record["rule"]]
        if rule.like or rule.may_last_until < math.inf:
            report.hold("V2 a version judges only the windows that end in its span",
                        rule.since <= record["end"] < rule.may_last_until, record["seen"],
                        lambda: f"{describe(record)} is outside {rule.since} to {rule.may_last_until}")


CHECKS = [check_changes]
