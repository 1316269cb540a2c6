"""Changes of streams and rules. The other checks treat each version of a rule as a rule of its own."""

from check_log import describe, verdicts


def check_changes(history, faults, report):
    for note in history.notes["change"]:
        was_deleted_before = (note["method"], note["status"]) == ("DELETE", 404) and note["attempts"] > 1
        took_effect = 200 <= note["status"] < 300 and ("like" not in note or note["body"]["live_from"] is not None)
        report.hold("V1 a good change is accepted in the end", took_effect or was_deleted_before,
                    note["asked"], lambda: str(note))
    for record in verdicts(history):
        rule = history.rules[record["rule"]]
        if rule.like:
            # A window that is dated ahead can be alerted before anybody knows that the version will end.
            report.hold("V2 a version judges only the windows that end in its span", rule.since <= record["end"]
                        and (record["type"] == "revision" or min(record["end"], record["as_of"]) < rule.may_last_until),
                        record["seen"],
                        lambda: f"{describe(record)} is outside {rule.since} to {rule.may_last_until}")


CHECKS = [check_changes]
