#!/usr/bin/env python3
"""Loads a cluster that has saved nothing yet, and records all that is sent and got."""

import argparse
import asyncio
import json
import multiprocessing
import sys
from dataclasses import asdict, dataclass
from pathlib import Path

from changing import Changes
from client import Node, Notes, now_ms
from sending import SiteFeed
from strain import StrainChanges
from traffic import Stories
from watching import CoordinatorWatch, watch_readiness

LEAD_IN_MS = 4_000


@dataclass
class Run:
    seed: int
    rate: int
    stories_per_second: float
    start_ms: int
    end_ms: int
    settled_ms: int
    sites: list
    members: dict
    coordinators: list
    voters: list
    change_every_s: float
    strain: bool

    def stories(self):
        return Stories(self.seed, self.sites, self.end_ms - self.start_ms, self.stories_per_second)


def read_cluster(path):
    """Gives the token, each node's URL, each site's members, the coordinators, and those that vote."""
    deployment = json.loads(path.read_text())
    urls = {member["name"]: "http://" + member["http"]
            for group in deployment["sites"] + deployment["teams"] for member in group["members"]}
    members = {site["name"]: [member["name"] for member in site["members"]]
               for site in deployment["sites"]}
    coordinators = [member["name"] for team in deployment["teams"] for member in team["members"]]
    voters = [team["members"][0]["name"] for team in deployment["teams"]]
    return deployment["token"], urls, members, coordinators, voters


async def play_part(run, token, urls, out, part):
    notes = Notes(out / f"{part}.jsonl")
    nodes = {name: Node(name, url, token, notes) for name, url in urls.items()}
    if part in run.members:
        await SiteFeed(run, part, [nodes[name] for name in run.members[part]], notes).record()
    elif part in run.coordinators:
        await CoordinatorWatch(run, nodes[part], notes).record()
    elif part == "changes":
        changes = StrainChanges if run.strain else Changes
        await changes(run, [nodes[name] for name in run.coordinators], notes).record()
    else:
        await asyncio.gather(*(watch_readiness(run, node, notes) for node in nodes.values()))


def run_part(*arguments):
    asyncio.run(play_part(*arguments))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("deployment", type=Path, help="the cluster's deployment.json")
    parser.add_argument("out", type=Path, help="a new folder for the record")
    parser.add_argument("--seconds", type=int, default=600)
    parser.add_argument("--settle", type=int, default=20, help="seconds to listen after the load")
    parser.add_argument("--rate", type=int, default=1_500, help="innocent events a second a site")
    parser.add_argument("--stories", type=float, default=6, help="planted stories a second")
    parser.add_argument("--change-every", type=float, help="seconds between changes of rules; none if left out")
    # Also checks the promises on rules that lag and keys that flood. It is off because it needs a
    # load of its own (see README.md). Turn it on for a second run after a change to rules or
    # admission. The gain was not measured. See journal/lagging-rules.md and
    # journal/flooding-keys.md for what it exercises.
    parser.add_argument("--strain", action="store_true", help="play the scenario of strain.py")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()

    token, urls, members, coordinators, voters = read_cluster(options.deployment)
    start_ms = now_ms() + LEAD_IN_MS
    end_ms = start_ms + options.seconds * 1000
    run = Run(options.seed, options.rate, options.stories, start_ms, end_ms,
              end_ms + options.settle * 1000, list(members), members, coordinators, voters,
              options.change_every, options.strain)
    options.out.mkdir(parents=True)
    (options.out / "run.json").write_text(json.dumps(asdict(run)))
    parts = [*members, *coordinators, "readiness", *(["changes"] if run.change_every_s or run.strain else [])]
    # A process for each part, so that making load never delays the reading of an alert.
    processes = [multiprocessing.Process(target=run_part, args=(run, token, urls, options.out, part))
                 for part in parts]
    for process in processes:
        process.start()
    for process in processes:
        process.join()
    return any(process.exitcode for process in processes)


if __name__ == "__main__":
    sys.exit(main())
