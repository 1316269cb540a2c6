"""Promise 1 and the rest of what a site owes its senders: durability, retries and clocks."""

from collections import Counter

import numpy as np

from faults import COORDINATORS, RETURN_MS
from history import acknowledged_at

ACKNOWLEDGEMENT_P99_MS = 250
FAILOVER_GAP_MS = 1_500
RESTART_MS = 30_000
CLOCK_ERROR_MS = 250
CLOCK_GRACE_MS = 5_000


def check_events(history, faults, report):
    claimed = Counter()
    for batch in history.notes["batch"]:
        answer, site = batch["answer"], batch["site"]
        if not report.hold("S1 a good batch is acknowledged in the end", batch["attempts"][-1][3] == 200,
                           batch["due"], lambda: f"{batch['key']}: {answer}"):
            continue
        served = [history.saved[site].get(answer["first"] + n) for n in range(answer["count"])]
        expected = [(time + answer["shift"], *rest, answer["saved_at"]) for time, *rest in batch["rows"]]
        report.hold("S2 acknowledged events are served back unchanged",
                    answer["site"] == site and [e and (*e[:6], e.saved_at) for e in served] == expected,
                    batch["due"], lambda: f"{batch['key']}: {answer}, first served {served[:1]}")
        claimed[site] += answer["count"]
    for site, events in history.saved.items():
        report.measure("events saved at a site", len(events))
        report.hold("S3 events are numbered without gaps, and none is extra",
                    list(events) == list(range(claimed[site])), history.run["end_ms"],
                    lambda: f"{site} serves {len(events)}, and acknowledged {claimed[site]}")
        copies = [note for note in history.notes["read_back"] if note["site"] == site]
        report.hold("S4 all members serve the same events",
                    len(copies) == len(history.run["members"][site])
                    and all(copy["complete"] and copy["digest"] == copies[0]["digest"] for copy in copies),
                    history.run["end_ms"], lambda: str(copies))


def check_probes(history, faults, report):
    def decided(kind):
        return [note for note in history.notes[kind] if note["status"] not in (0, 429, 503)]

    for note in decided("repeat"):
        kept = note["status"] == 422 if note["altered"] else note["body"] == note["first_answer"]
        report.hold("S5 a repeat gets the first answer, or 422 if altered", kept, note["asked"], lambda: str(note))
    for note in decided("newest"):
        shown = [(e["seq"], e["saved_at"]) for e in note["body"].get("events", [])]
        report.hold("S6 a member shows what was acknowledged before the call",
                    shown == [(note["seq"], note["saved_at"])], note["asked"], lambda: str(note))
    for note in decided("bad"):
        report.hold("S7 a bad batch gets 400 with its line",
                    note["status"] == 400 and note["body"].get("line") == 3, note["asked"], lambda: str(note))
    for note in history.notes["error"]:
        report.hold("H1 errors are problem documents, with Retry-After where due",
                    note["media_type"].startswith("application/problem+json")
                    and (note["retry_after"] if note["status"] in (429, 503) else note["status"] < 500),
                    note["at"], lambda: str(note))


def check_speed(history, faults, report):
    for site, members in history.run["members"].items():
        batches = [batch for batch in history.batches if batch["site"] == site]
        harmed = [(fault, max(faults.ready_again(node, fault) for node in members) + RETURN_MS)
                  for fault in faults.listed if faults.harms(fault, set(members))]
        calm = [batch for batch in batches if not any(
            fault["begins"][0] - 1_000 <= batch["due"] <= until for fault, until in harmed)]
        check_latency("S8 acknowledgements take 250 ms at p99", site, calm, report)
        for outage in faults.outages:
            if outage.place in (site, COORDINATORS):
                check_latency("S9 a site goes on saving without the coordinators", site, [
                    batch for batch in calm if outage.has_begun <= batch["due"] <= outage.may_end], report)


def check_failovers(history, faults, report):
    for site, members in history.run["members"].items():
        moments = sorted(acknowledged_at(batch) for batch in history.batches if batch["site"] == site)
        for fault in faults.listed:
            since, until = fault["begins"][0], fault["ends"][1] + RETURN_MS
            if faults.harms(fault, set(members)) and not any(
                    outage.may_begin <= until and since <= outage.has_ended
                    for outage in faults.lost_majorities(site, members)):
                gap_ms = max(np.diff([since, *(m for m in moments if since < m < until), until]))
                report.measure("longest pause in acknowledgements when one member fails, ms", gap_ms)
                report.hold("S10 one failed member stops a site for 1.5 s at most", gap_ms <= FAILOVER_GAP_MS,
                            since, lambda: f"{site}: {gap_ms} ms")


def check_latency(promise, site, batches, report):
    if batches:
        p99 = np.percentile([acknowledged_at(batch) - batch["due"] for batch in batches], 99)
        report.measure(f"{promise[:2]} p99 of acknowledgements, ms", p99)
        report.hold(promise, p99 <= ACKNOWLEDGEMENT_P99_MS, batches[0]["due"],
                    lambda: f"{site}: {p99:.0f} ms over {len(batches)} batches")


def check_restarts(history, faults, report):
    for fault in faults.listed:
        for node in fault["nodes"] if fault["kind"] == "down" else ():
            took_ms = faults.ready_again(node, fault) - fault["ends"][1]
            report.measure("restart until ready, ms", took_ms)
            report.hold("S11 a restarted node is ready within 30 s", took_ms <= RESTART_MS,
                        fault["ends"][1], lambda: f"{node}: {took_ms:.0f} ms")


def check_clocks(history, faults, report):
    for (second, lead), (next_second, next_lead) in zip(history.leads, history.leads[1:]):
        report.measure("cluster time ahead of the recorder, ms", lead)
        report.hold("C1 cluster time does not jump", abs(next_lead - lead) <= CLOCK_ERROR_MS,
                    next_second, lambda: f"by {next_lead - lead:.0f} ms")
    for batch in history.batches:
        answer, due, lead = batch["answer"], batch["due"], history.lead_ms(batch["due"])
        off_ms = max(due + lead - answer["saved_at"], answer["saved_at"] - lead - acknowledged_at(batch))
        report.hold("C2 all sites keep one cluster time", off_ms <= CLOCK_ERROR_MS, due,
                    lambda: f"{batch['key']}: saved_at is {off_ms:.0f} ms outside {batch['attempts']}")
        error_ms = answer["shift"] + batch["offset"] - lead
        if batch["clock"] == "plain":
            report.hold("C3 no shift without the headers", answer["shift"] == 0, due, lambda: batch["key"])
        elif due > batch["clock_set"] + CLOCK_GRACE_MS:
            report.measure("error of a corrected time, ms", error_ms)
            report.hold("C4 a sender's time is corrected within 250 ms", abs(error_ms) <= CLOCK_ERROR_MS, due,
                        lambda: f"{batch['key']}: {error_ms:.0f} ms off, {answer}, {batch['attempts']}")


CHECKS = [check_events, check_probes, check_speed, check_failovers, check_restarts, check_clocks]
