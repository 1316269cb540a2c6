"""Promises 3 and 4: every record of the alert log is true, and is there once."""

from collections import defaultdict

from faults import ALERT_MS

EXACTNESS = 1e-9


def describe(record):
    return " ".join(f"{name}={record.get(name)}" for name in ("offset", "type", "id", "as_of", "unheard"))


def verdicts(history):
    return [record for record in history.log if record["type"] != "gap"]


def window_of(history, record):
    return history.rules[record["rule"]].window(history.events_of(record["rule"], record["key"]), record["end"])


def counts_in(record, event):
    return event.saved_at <= record["as_of"] and event.site not in record["unheard"]


def check_one_log(history, faults, report):
    first = {record["offset"]: record for record in history.log}
    for note in history.notes["record"]:
        record = first[note["record"]["offset"]]
        report.hold("E1 every coordinator always serves the same record at an offset",
                    {**note["record"], "seen": record["seen"]} == record, note["seen"],
                    lambda: f"{note['node']}: {describe(note['record'])} against {describe(record)}")
    ends = {note["node"]: note["next"] for note in history.notes["log_end"]}
    report.hold("E2 the log has no holes, and all coordinators have all of it",
                list(first) == list(range(len(first)))
                and ends == dict.fromkeys(history.run["coordinators"], len(first)),
                history.run["settled_ms"], lambda: f"{len(first)} records; the ends are {ends}")
    for record in history.log:
        report.hold("M3 no gap record unless a site was away for an hour",
                    record["type"] != "gap" or any(o.has_ended - o.may_begin > 3_000_000 for o in faults.outages),
                    record["seen"], lambda: str(record))


def check_once(history, faults, report):
    ids = set()
    for (name, _), alerts in history.alerts.items():
        for number, alert in ((n, alert) for n, alert in enumerate(alerts) if alert["rule"] == name):
            twins = [other for other in alerts[:number] if history.rules[name].stands_for(other["end"], alert["end"])]
            report.hold("E3 no match has two alerts, and QUIET holds", not twins and alert["id"] not in ids,
                        alert["seen"], lambda: describe(alert))
            ids.add(alert["id"])


def check_truth(history, faults, report):
    for record in verdicts(history):
        rule, seen = history.rules[record["rule"]], record["seen"]
        events = [event for event in window_of(history, record) if counts_in(record, event)]
        exact = rule.probability(events)
        report.hold("F1 the probability is exact for its as_of and unheard",
                    abs(exact - record["probability"]) <= EXACTNESS, seen,
                    lambda: f"{describe(record)} says {record['probability']}, not {exact}")
        report.hold("F2 the window is a hit, and ends at a relevant event",
                    rule.reaches_threshold(exact) and any(e.time == record["end"] for e in events),
                    seen, lambda: describe(record))
        real = {(*event[:6], event.site, event.seq) for event in events}
        shown = [tuple(e[name] for name in ("time", "caller", "callee", "duration", "premium", "abroad",
                                            "site", "seq")) for e in record["events"]]
        report.hold("F3 the evidence is saved events of the window",
                    shown and set(shown) <= real and len(set(shown)) == len(shown),
                    seen, lambda: f"{describe(record)} shows {len(shown) - len(set(shown))} repeats, "
                                  f"and {len(set(shown) - real)} that are not its own: {shown}")
        since = min(seen, record["as_of"] - history.lead_ms(seen))
        for site in record["unheard"]:
            report.hold("F4 unheard names only sites that are cut off or without a leader",
                        faults.may_be_unheard(site, since, seen), seen, lambda: describe(record))
            report.hold("F5 unheard names no site that has been saving for 2 s, and is not cut off",
                        faults.may_be_cut(site, since, seen)
                        or not history.kept_saving(site, since - ALERT_MS, seen), seen, lambda: describe(record))
        if rule.waits_for_all_sites:
            last_sent = max((event.sent for event in events), default=seen)
            report.hold("P4 WAIT FOR ALL SITES alerts only with all sites heard",
                        not record["unheard"] and not faults.surely_out(last_sent, seen),
                        seen, lambda: describe(record))


def check_revisions(history, faults, report):
    versions = defaultdict(list)
    for record in verdicts(history):
        versions[record["id"]].append(record)
    for alert, *revisions in versions.values():
        for revision in revisions if alert["type"] == "alert" else [alert]:
            report.hold("R1 a revision follows its alert, for the same window",
                        (alert["type"], revision["type"]) == ("alert", "revision")
                        and all(alert[name] == revision[name] for name in ("rule", "key", "end")),
                        revision["seen"], lambda: describe(revision))
        for before, revision in zip([alert, *revisions], revisions):
            report.hold("R3 a revision hears a site that the record before it did not",
                        set(before["unheard"]) - set(revision["unheard"]), revision["seen"],
                        lambda: describe(revision))
        back_at = {outage.place: outage.may_end for outage in faults.surely_out(alert["seen"], alert["seen"])}
        left_out = [e for e in window_of(history, alert) if e.site in alert["unheard"]
                    and (e.saved_at <= alert["as_of"] or e.acknowledged < back_at.get(e.site, 0))]
        if left_out:
            owed = left_out + [e for e in window_of(history, alert) if counts_in(alert, e)]
            report.hold("R2 a site that returns with events in the window brings a revision",
                        revisions and all(counts_in(revisions[-1], event) for event in owed), alert["seen"],
                        lambda: f"{describe(alert)} has {len(revisions)} revisions, and left out {left_out[0]}")


def check_known_events(history, faults, report):
    """An event that the log has shown is known, so no verdict may pass over its site."""
    shown = defaultdict(list)
    for record in verdicts(history):
        rule, known = history.rules[record["rule"]], shown[record["rule"], record["key"]]
        if record["type"] == "alert" and record["unheard"]:
            passed_over = [e for e in known if e["site"] in record["unheard"]
                           and record["end"] - rule.within_ms < e["time"] <= record["end"]]
            report.hold("P3 no verdict on a window known to hold an unreachable event", not passed_over,
                        record["seen"], lambda: f"{describe(record)} despite {passed_over[0]}")
        known += record["events"]


CHECKS = [check_one_log, check_once, check_truth, check_revisions, check_known_events]
