"""Feeds one site in an open loop, retries until every batch is answered, and reads all back."""

import asyncio
import hashlib
import itertools
import json
import random
from collections import deque

from client import WORTH_A_RETRY, now_ms, sleep_until
from strain import extra_rows
from traffic import COLUMNS, PLAIN, SENDERS, SKEWED, STEPPING, innocent_row

EVENTS = "/v1/streams/calls/events"
BATCH_EVERY_MS = 100
STEP_EVERY_MS = 47_000
PATIENCE_S = 0.7


def csv(rows):
    return "\n".join(",".join(map(str, row)) for row in [COLUMNS, *rows]).encode()


class Sender:
    """A source of batches, with a clock of its own and the member that answered it last."""

    def __init__(self, site, kind, dice, start_ms):
        self.name, self.kind, self.start_ms = f"{site}-{kind}", kind, start_ms
        self.offsets_ms = [dice.randint(-5_000, 5_000) for _ in range(1_000)]
        self.member = dice.randrange(3)

    def set_at(self, true_ms):
        """When this clock first appeared or was last stepped."""
        steps = (true_ms - self.start_ms) // STEP_EVERY_MS if self.kind == STEPPING else 0
        return self.start_ms + steps * STEP_EVERY_MS

    def offset_ms(self, true_ms):
        steps = (self.set_at(true_ms) - self.start_ms) // STEP_EVERY_MS
        return 0 if self.kind == PLAIN else self.offsets_ms[steps % len(self.offsets_ms)]

    def headers(self, key):
        headers, true_ms = {"Content-Type": "text/csv", "Idempotency-Key": key}, now_ms()
        if self.kind in (SKEWED, STEPPING):
            headers |= {"Source": self.name, "Sent-At": true_ms + self.offset_ms(true_ms)}
        return headers


class SiteFeed:
    def __init__(self, run, site, members, notes):
        self.run, self.site, self.members, self.notes = run, site, members, notes
        self.dice = random.Random(f"{run.seed}-{site}")
        self.acknowledged = deque(maxlen=5_000)
        self.tasks = set()

    async def record(self):
        stories = self.run.stories()
        await asyncio.gather(*(self._send_all(kind, stories) for kind in SENDERS), self._pester())
        await asyncio.gather(*self.tasks)
        await sleep_until(self.run.settled_ms)
        await asyncio.gather(*map(self._read_back, self.members))

    def _start(self, work):
        task = asyncio.create_task(work)
        self.tasks.add(task)
        task.add_done_callback(self.tasks.discard)

    async def _send_all(self, kind, stories):
        run = self.run
        sender = Sender(self.site, kind, self.dice, run.start_ms)
        planted = deque(c for c in stories.calls if c.site == self.site and c.sender == kind)
        count = max(1, run.rate * BATCH_EVERY_MS // 1000 // len(SENDERS))
        for due_ms in range(run.start_ms + self.dice.randrange(100), run.end_ms, BATCH_EVERY_MS):
            await sleep_until(due_ms)
            rows = [innocent_row(self.dice, run.sites.index(self.site), len(run.sites),
                                 due_ms - self.dice.randrange(BATCH_EVERY_MS)) for _ in range(count)]
            while planted and run.start_ms + planted[0].send_ms <= due_ms:
                time_ms, *rest = planted.popleft().row
                rows.append([run.start_ms + time_ms, *rest])
            if run.strain and kind == SKEWED:
                rows += extra_rows(run, self.site, self.dice, due_ms, BATCH_EVERY_MS)
            for row in rows:
                row[0] += sender.offset_ms(due_ms)
            self._start(self._save(sender, f"{sender.name}-{due_ms}", due_ms, rows))

    async def _save(self, sender, key, due_ms, rows):
        body, attempts, first_member = csv(rows), [], sender.member
        for attempt in itertools.count():
            index = (first_member + attempt) % len(self.members)
            patience_s = PATIENCE_S * (1 + attempt // 3)
            answer = await self.members[index].call(
                "POST", EVENTS, min(patience_s, 5), sender.headers(key), body)
            attempts.append([self.members[index].name, answer.asked, answer.answered, answer.status])
            if answer.status not in WORTH_A_RETRY or now_ms() > self.run.settled_ms:
                break
            await asyncio.sleep(min(0.02 * attempt, 1))
        self.notes.write("batch", site=self.site, key=key, clock=sender.kind, due=due_ms,
                         offset=sender.offset_ms(due_ms), clock_set=sender.set_at(answer.answered),
                         attempts=attempts, answer=answer.body, rows=rows)
        if answer.status == 200:
            # Wandering now and then lets every member serve every sender.
            sender.member = index + (self.dice.random() < 0.01)
            self.acknowledged.append((sender, key, body, answer.body))

    async def _pester(self):
        """Beside the load: repeats, reads of what was just acknowledged, and bad batches."""
        for due_ms in range(self.run.start_ms + 2_000, self.run.end_ms, 200):
            await sleep_until(due_ms)
            if self.acknowledged:
                probe = self.dice.choices([self._repeat, self._read_newest, self._bad], [4, 5, 1])
                self._start(probe[0](self.dice.choice(self.members)))

    async def _repeat(self, member):
        sender, key, body, first_answer = self.dice.choice(self.acknowledged)
        altered = self.dice.random() < 0.2
        answer = await member.call("POST", EVENTS, 15, sender.headers(key),
                                   body.replace(b"+385", b"+384") if altered else body)
        self.notes.write("repeat", node=member.name, key=key, altered=altered,
                         first_answer=first_answer, **vars(answer))

    async def _read_newest(self, member):
        receipt = self.acknowledged[-1][-1]
        seq = receipt["first"] + receipt["count"] - 1
        answer = await member.call("GET", f"{EVENTS}?from={seq}&limit=1", 15)
        self.notes.write("newest", node=member.name, seq=seq, saved_at=receipt["saved_at"],
                         **vars(answer))

    async def _bad(self, member):
        good = innocent_row(self.dice, 0, 1, now_ms())
        bad = self.dice.choice([[good[0] - 3_700_000, *good[1:]], [good[0] + 120_000, *good[1:]],
                                [*good[:4], 1.5, 0.0], [*good[:3], -1, *good[4:]]])
        answer = await member.call("POST", EVENTS, 15, {"Content-Type": "text/csv"}, csv([good, bad]))
        self.notes.write("bad", node=member.name, row=bad, **vars(answer))

    async def _read_back(self, member):
        """Keeps all that the first member serves, and a digest of what each one does."""
        seq, digest, failures = 0, hashlib.sha256(), 0
        while failures < 30:
            answer = await member.call("GET", f"{EVENTS}?from={seq}&limit=5000", 10)
            if answer.status != 200:
                failures += 1
                await asyncio.sleep(1)
                continue
            rows = [[event[name] for name in ("seq", "saved_at", *COLUMNS)]
                    for event in answer.body["events"]]
            if not rows:
                break
            digest.update(json.dumps(rows)[1:-1].encode() + b", ")
            if member is self.members[0]:
                self.notes.write("page", site=self.site, rows=rows)
            seq = answer.body["next"]
        self.notes.write("read_back", site=self.site, node=member.name, next=seq,
                         digest=digest.hexdigest(), complete=failures < 30)
