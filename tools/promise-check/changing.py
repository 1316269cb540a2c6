"""Adds columns, and creates, replaces and deletes rules, whatever faults are in force.

Each rule is one of rules.sql under a new name, with another threshold and no QUIET. It also tests a
column that was just added. No sender knows that column, so its default makes the test true.
"""

import asyncio
import itertools
import random

from client import WORTH_A_RETRY, now_ms, sleep_until

COLUMNS = "caller TEXT, callee TEXT, duration INT, premium UNCERTAIN BOOLEAN, abroad UNCERTAIN BOOLEAN"
BODIES = {
    "premium_roaming": "WITHIN 10 MINUTES WHERE premium AND {test} HAVING COUNT(DISTINCT site) >= 3"
                       " AND SUM(duration) > 2400 WITH PROBABILITY >= {threshold}",
    "probe_then_pump": "WITHIN 5 MINUTES PATTERN (probe pump pump) DEFINE probe AS abroad AND duration <= 5,"
                       " pump AS premium AND duration >= 600 AND {test} WITH PROBABILITY >= {threshold}",
    "burst_abroad": "WITHIN 1 MINUTE WHERE abroad AND {test} HAVING COUNT(*) >= 3"
                    " WITH PROBABILITY >= {threshold} WAIT FOR ALL SITES",
}
# Longer than any pause, so that no request is left behind to undo a later one.
PATIENCE_S = 40


class Changes:
    def __init__(self, run, coordinators, notes):
        self.run, self.coordinators, self.notes = run, coordinators, notes
        self.dice = random.Random(f"{run.seed}-changes")

    async def record(self):
        await sleep_until(self.run.start_ms)
        for number in itertools.count(1):
            name, like = f"added_{number}", self.dice.choice(list(BODIES))
            if not await self._wait():
                return
            added = "".join(f", tariff{n} INT DEFAULT {n}" for n in range(1, number + 1))
            await self._change("PUT", "/v1/streams/calls", f"CREATE STREAM calls ({COLUMNS}{added})")
            for threshold in self.dice.sample([0.7, 0.8, 0.9], 2):
                body = BODIES[like].format(test=f"tariff{number} = {number}", threshold=threshold)
                await self._change("PUT", f"/v1/rules/{name}", f"CREATE RULE {name} ON calls PARTITION BY caller {body}",
                                   rule=name, like=like, threshold=threshold)
                if not await self._wait():
                    return
            await self._change("DELETE", f"/v1/rules/{name}", "", rule=name)

    async def _wait(self):
        """Waits until the next change is due, and says whether the load still runs."""
        due_ms = now_ms() + self.dice.uniform(0.2, 1.8) * self.run.change_every_s * 1000
        await sleep_until(min(due_ms, self.run.end_ms))
        return due_ms < self.run.end_ms

    async def _change(self, method, path, text, **meaning):
        first_asked = now_ms()
        for attempt in itertools.count(1):
            node = self.dice.choice(self.coordinators)
            answer = await node.call(method, path, PATIENCE_S, {"Content-Type": "text/plain"}, text.encode())
            if answer.status not in WORTH_A_RETRY or now_ms() > self.run.settled_ms:
                break
            await asyncio.sleep(0.1)
        if "like" in meaning and answer.status == 200:
            answer.body["live_from"] = await self._await_live(answer.body)
            meaning["prepared"] = now_ms()
        self.notes.write("change", node=node.name, method=method, path=path, attempts=attempt,
                         **{**vars(answer), "asked": first_asked}, **meaning)

    async def _await_live(self, put):
        """The first window end that a version answers for, or None if it does not become live."""
        while now_ms() < self.run.settled_ms:
            answer = await random.choice(self.coordinators).call("GET", "/v1/rules", 15)
            for rule in answer.body["rules"] if answer.status == 200 else []:
                if (rule["name"], rule["version"]) == (put["name"], put["version"]) and rule["live_from"] is not None:
                    return rule["live_from"]
                if rule["name"] == put["name"] and rule.get("refused", {}).get("version") == put["version"]:
                    return None
            await asyncio.sleep(0.2)
        return None
