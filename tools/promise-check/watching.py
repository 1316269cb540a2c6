"""Follows a coordinator's alert log, and keeps asking it for statuses and verdicts."""

import asyncio
import bisect
import random
from urllib.parse import quote

from client import now_ms, sleep_until


async def every(run, period_ms, ask):
    """Asks on a fixed beat, so that a node that hangs is still being asked when it wakes."""
    async with asyncio.TaskGroup() as group:
        for due_ms in range(run.start_ms, run.settled_ms, period_ms):
            await sleep_until(due_ms)
            group.create_task(ask())


async def watch_readiness(run, node, notes):
    async def ask():
        answer = await node.call("GET", "/ready", 1)
        notes.write("ready", node=node.name, **vars(answer))

    await every(run, 250, ask)


class CoordinatorWatch:
    def __init__(self, run, node, notes):
        self.run, self.node, self.notes = run, node, notes
        self.keys = sorted(run.stories().keys)
        self.dice = random.Random(f"{run.seed}-{node.name}")

    async def record(self):
        await asyncio.gather(
            self._follow_log(), every(self.run, 200, self._ask_rules),
            every(self.run, 500, self._ask_pending), every(self.run, 500, self._ask_key))
        await self._read_log_again()

    async def _follow_log(self):
        offset = 0
        while now_ms() < self.run.settled_ms:
            offset = await self._read_log(offset, wait_ms=1_000)

    async def _read_log_again(self):
        """A second reading from the start shows whether a record changed after it was served."""
        offset, idle = 0, 0
        while idle < 10:
            before, offset = offset, await self._read_log(offset, wait_ms=0)
            idle = idle + 1 if offset == before else 0
        self.notes.write("log_end", node=self.node.name, next=offset)

    async def _read_log(self, offset, wait_ms):
        answer = await self.node.call("GET", f"/v1/alerts?from={offset}&wait={wait_ms}", 3)
        if answer.status != 200:
            await asyncio.sleep(0.05)
            return offset
        for record in answer.body["records"]:
            self.notes.write("record", node=self.node.name, seen=answer.answered, record=record)
        return answer.body["next"]

    async def _ask_rules(self):
        answer = await self.node.call("GET", "/v1/rules", 15)
        if answer.status == 200:
            for rule in answer.body["rules"]:
                rule.pop("text", None)
        self.notes.write("rules", node=self.node.name, **vars(answer))

    async def _ask_pending(self):
        answer = page = await self.node.call("GET", "/v1/pending", 15)
        while page.status == 200 and page.body.get("next") is not None:
            page = await self.node.call("GET", f"/v1/pending?after={quote(str(page.body['next']))}", 15)
            answer.status, answer.answered = page.status, page.answered
            answer.body["windows"] += page.body["windows"] if page.status == 200 else []
        self.notes.write("pending", node=self.node.name, **vars(answer))

    async def _ask_key(self):
        begun = bisect.bisect(self.keys, (now_ms() - self.run.start_ms + 1,))
        _, rule, key = self.dice.choice(self.keys[max(0, begun - 300):max(1, begun)])
        answer = await self.node.call("GET", f"/v1/rules/{rule}/keys/{quote(key)}", 15)
        self.notes.write("key", node=self.node.name, rule=rule, key=key, **vars(answer))
