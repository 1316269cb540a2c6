"""A small asynchronous HTTP client, and the file that its answers are written to."""

import asyncio
import json
import time
from dataclasses import dataclass
from urllib.parse import urlsplit

NO_ANSWER = 0
WORTH_A_RETRY = (NO_ANSWER, 429, 503)


def now_ms():
    """The recorder's own clock, which is the only one that the check trusts."""
    return time.time_ns() // 1_000_000


async def sleep_until(moment_ms):
    await asyncio.sleep(max(0, moment_ms - now_ms()) / 1000)


class Notes:
    """One file of the record: a JSON object on each line."""

    def __init__(self, path):
        self.file = open(path, "w", buffering=1)

    def write(self, note, **fields):
        self.file.write(json.dumps({"note": note, **fields}, separators=(",", ":")) + "\n")


@dataclass
class Answer:
    asked: int
    answered: int
    status: int
    body: object


class Node:
    """One node of the cluster. Calls never wait for each other: each takes an idle connection."""

    def __init__(self, name, url, token, notes):
        self.name, self.address, self.token, self.notes = name, urlsplit(url), token, notes
        self.idle = []

    async def call(self, method, path, timeout_s, headers=None, body=b""):
        asked = now_ms()
        fields = {"Host": self.address.netloc, "Authorization": f"Bearer {self.token}",
                  "Content-Length": len(body), **(headers or {})}
        head = f"{method} {path} HTTP/1.1\r\n" + "".join(f"{k}: {v}\r\n" for k, v in fields.items())
        try:
            status, got, content = await asyncio.wait_for(
                self._exchange(head.encode() + b"\r\n" + body), timeout_s)
        except (OSError, EOFError, asyncio.TimeoutError) as failure:
            return Answer(asked, now_ms(), NO_ANSWER, type(failure).__name__)
        answered = now_ms()
        media_type = got.get("content-type", "")
        parsed = json.loads(content) if "json" in media_type else content.decode()
        if status >= 400 and path != "/ready":
            self.notes.write("error", node=self.name, at=answered, path=path, status=status,
                             media_type=media_type, retry_after=got.get("retry-after"), body=parsed)
        return Answer(asked, answered, status, parsed)

    async def _exchange(self, request):
        reader, writer = await self._connection()
        try:
            writer.write(request)
            first, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().strip().split("\r\n")
            headers = {k.lower(): v.strip() for k, v in (line.split(":", 1) for line in lines)}
            content = await reader.readexactly(int(headers.get("content-length", 0)))
        except BaseException:
            writer.close()
            raise
        self.idle.append((reader, writer))
        return int(first.split()[1]), headers, content

    async def _connection(self):
        while self.idle:
            reader, writer = self.idle.pop()
            if not reader.at_eof():
                return reader, writer
            writer.close()
        return await asyncio.open_connection(self.address.hostname, self.address.port)
