"""Promise 5: what coordinators say about rules, keys and pending windows."""

import math
from functools import cache

from check_isolation import may_be_late
from check_log import EXACTNESS
from evaluator import BROAD, RULES
from faults import ALERT_MS, COORDINATORS


def must_be_missing(note, faults):
    return {outage.place for outage in faults.surely_out(note["asked"] - ALERT_MS, note["answered"])}


def check_rules(history, faults, report):
    changed = {note["rule"] for note in history.notes["change"] if "rule" in note}
    for note in history.answers("rules"):
        rules, missing = note["body"]["rules"], must_be_missing(note, faults)
        said = f"{note['node']} says {[(rule['status'], rule['unreachable']) for rule in rules]}"
        for site in {site for rule in rules for site in rule["unreachable"]}:
            report.hold("P11 no rule names a site that is well, whatever befalls coordinators",
                        faults.may_be_unheard(site, note["asked"], note["answered"]), note["asked"], lambda: said)
        if missing:
            report.hold("P1 rules are pending within 2 s, and name the site",
                        set(RULES) <= {rule["name"] for rule in rules} and all(
                            rule["status"] == "pending" and missing <= set(rule["unreachable"]) for rule in rules),
                        note["asked"], lambda: f"{said} with {missing} away")
        elif not faults.near(note["asked"]) and not faults.near(note["answered"]):
            report.hold("P7 rules are live while nothing is wrong",
                        set(RULES) <= {rule["name"] for rule in rules} and all(
                            rule["status"] == "live" or rule["status"] == "preparing" and rule["name"] in changed
                            or rule["status"] == "lagging" and rule["name"] == BROAD.name
                            for rule in rules),
                        note["asked"], lambda: said)


def check_keys(history, faults, report):
    for note in history.answers("key"):
        rule, body, asked = history.rules[note["rule"]], note["body"], note["asked"]
        said = f"{note['node']} says {body} of {rule.name} {note['key']}"
        if must_be_missing(note, faults):
            report.hold("P2 no key is clear while a site is away", body["status"] != "clear", asked, lambda: said)
        # The answer has no as_of, so it can only be held between the least and the most it may cover.
        early, late = (asked - ALERT_MS + history.lead_ms(asked),
                       note["answered"] + ALERT_MS + history.lead_ms(asked))
        events = history.events_of(rule.name, note["key"])
        least = rule.probability([e for e in events if e.acknowledged < asked - ALERT_MS
                                  and e.site not in body["unheard"] and late - rule.within_ms < e.time <= early])
        most = rule.probability([e for e in events if e.sent <= note["answered"]
                                 and early - rule.within_ms < e.time <= late])
        fits = body["status"] == "pending" or any(
            (body["status"] == "match") == history.version_at(rule.name, end).reaches_threshold(body["probability"])
            for end in (early, late))
        report.hold("P8 a key's verdict and probability agree with its events",
                    fits and least - EXACTNESS <= body["probability"] <= most + EXACTNESS,
                    asked, lambda: f"{said}, not {least} to {most}")


def check_pending_windows(history, faults, report):
    @cache
    def full_probability(name, key, end):
        return history.rules[name].probability(history.rules[name].window(history.events_of(name, key), end))

    for note in history.answers("pending"):
        for window in note["body"]["windows"]:
            if window.get("reason") == "evaluating" and may_be_late(history.rules[window["rule"]], window["key"]):
                continue
            full = full_probability(window["rule"], window["key"], window["end"])
            report.hold("P6 a pending window's at_least is a lower bound",
                        window["waiting_for"] and window["at_least"] <= full + EXACTNESS, note["asked"],
                        lambda: f"{note['node']} lists {window}, whose full probability is {full}")


def waiting_hits(history, listings, site):
    """When each hit was first listed as waiting for a site that does hold one of its events."""
    first = {}
    for note in listings:
        for window in note["body"]["windows"]:
            rule, key, end = history.rules[window["rule"]], window["key"], window["end"]
            if ((rule.name, key, end) not in first and site in window["waiting_for"]
                    and rule.reaches_threshold(window["at_least"])
                    and any(event.site == site and event.sent <= note["answered"]
                            for event in rule.window(history.events_of(rule.name, key), end))):
                first[rule.name, key, end] = note["answered"]
    return first


def check_pending_lasts(history, faults, report):
    """What one coordinator has called pending is known, so no takeover may forget it."""
    for outage in (outage for outage in faults.outages if outage.place != COORDINATORS):
        listings = sorted((note for note in history.answers("pending")
                           if outage.has_begun < note["asked"] and note["answered"] < outage.may_end),
                          key=lambda note: note["answered"])
        listed = [{(w["rule"], w["key"]) for w in note["body"]["windows"] if outage.place in w["waiting_for"]}
                  for note in listings]
        for (name, key, end), since in waiting_hits(history, listings, outage.place).items():
            alerts = [a for a in history.alerts.get((name, key), []) if history.rules[name].stands_for(a["end"], end)]
            report.hold("P9 a hit that was listed as pending gets no verdict without its site",
                        not any(a["end"] == end and outage.place in a["unheard"] and a["seen"] > since
                                for a in alerts),
                        since, lambda: f"{name} {key} end={end} waited for {outage.place}")
            until = min((alert["seen"] - ALERT_MS for alert in alerts), default=math.inf)
            for note, keys in zip(listings, listed):
                if since < note["asked"] and note["answered"] < until:
                    report.hold("P10 a pending hit stays listed while its site is away", (name, key) in keys,
                                note["asked"], lambda: f"{note['node']} lacks {name} {key} end={end}")


CHECKS = [check_rules, check_keys, check_pending_windows, check_pending_lasts]
