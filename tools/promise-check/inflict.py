#!/usr/bin/env python3
"""Inflicts drawn faults on a cluster of `insitu cluster up` while record.py loads it, and lists them."""

import argparse
import json
import os
import random
import shutil
import signal
import subprocess
import threading
import time
import urllib.request
from contextlib import contextmanager
from pathlib import Path

from client import now_ms
from strain import SURGE, strained_site

CALM_END_MS = 45_000


class Cluster:
    """The single faults. Each is a context that lasts as long as the fault does."""

    def __init__(self, folder, insitu):
        self.folder, self.insitu, self.listed = folder, insitu, []
        self.places = {}
        for node in self.manifest()["nodes"]:
            self.places.setdefault(node["place"], []).append(node["name"])
        self.sites = [place for place, names in self.places.items() if self.node(names[0])["role"] == "site"]
        self.locations = [place for place in self.places if place not in self.sites]
        self.coordinators = [name for place in self.locations for name in self.places[place]]

    def manifest(self):
        return json.loads((self.folder / "cluster.json").read_text())

    def node(self, name):
        return next(node for node in self.manifest()["nodes"] if node["name"] == name)

    def get(self, name, path):
        request = urllib.request.Request(self.node(name)["url"] + path,
                                         headers={"Authorization": "Bearer " + self.manifest()["token"]})
        try:
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=0.5) as answer:
                return answer.read().decode()
        except OSError:
            return None

    def showing(self, names, gauge):
        """The nodes at which a gauge is 1, or all if it is at none."""
        return [name for name in names if any(
            line.startswith(gauge) and float(line.split()[-1]) == 1
            for line in (self.get(name, "/metrics") or "").splitlines())] or names

    def await_ready(self, until_ms):
        for names in self.places.values():
            for name in names:
                while self.get(name, "/ready") is None and now_ms() < until_ms:
                    time.sleep(0.2)

    def _command(self, verb, *arguments):
        subprocess.run([self.insitu, "cluster", verb, "--dir", self.folder, *arguments], check=True)

    def _signal(self, names, number):
        for name in names:
            os.kill(self.node(name)["pid"], number)

    @contextmanager
    def _fault(self, label, kind, names, begin, end, **more):
        def timed(action):
            before = now_ms()
            action()
            return [before, now_ms() + 1]

        fault = {"label": label, "kind": kind, "nodes": names, "begins": timed(begin), **more}
        try:
            yield
        finally:
            self.listed.append({**fault, "ends": timed(end)})

    def paused(self, names):
        return self._fault(f"{' '.join(names)} paused", "pause", names, lambda: self._signal(names, signal.SIGSTOP),
                           lambda: self._signal(names, signal.SIGCONT))

    def killed(self, names, disk="own"):
        def start(name):
            data = self.node(name)["data"]
            if disk != "own":
                shutil.rmtree(data)
            if disk == "old":
                shutil.move(data + ".old", data)
            self._command("start", name)

        def start_all():
            threads = [threading.Thread(target=start, args=[name]) for name in names]
            [thread.start() for thread in threads]
            [thread.join() for thread in threads]

        return self._fault(f"{' '.join(names)} killed, {disk} disk", "down", names,
                           lambda: self._signal(names, signal.SIGKILL), start_all)

    def copy_disk(self, name):
        with self.paused([name]):
            shutil.copytree(self.node(name)["data"], self.node(name)["data"] + ".old")

    def cut(self, place, *options):
        others = [name for other, names in self.places.items() if other != place for name in names]
        return self._fault(" ".join([place, "cut off", *options]), "cut", self.places[place],
                           lambda: self._command("cut", *options, place), lambda: self._command("heal", place),
                           others=others)


class Scenes:
    """Faults aimed at leaders, alone and overlapping. No group loses more than one disk at a time."""

    def __init__(self, cluster, dice):
        self.cluster, self.dice = cluster, dice

    def site(self):
        return self.dice.choice(self.cluster.sites)

    def site_leader(self, site=None):
        return self.cluster.showing(self.cluster.places[site or self.site()], "insitu_log_leading")[0]

    def active(self):
        return self.dice.choice(self.cluster.showing(self.cluster.coordinators, "insitu_coordinator_active"))

    def log_leader(self):
        return self.cluster.showing(self.cluster.coordinators, "insitu_log_leading")[0]

    def active_location(self):
        return self.cluster.node(self.active())["place"]

    def hold(self, fault, seconds=(3, 9), meanwhile=lambda: None):
        with fault:
            time.sleep(self.dice.uniform(*seconds))
            meanwhile()

    def old_disk(self, name):
        self.cluster.copy_disk(name)
        time.sleep(8)
        self.hold(self.cluster.killed([name], "old"))

    def flap(self, site):
        for _ in range(3):
            self.hold(self.cluster.cut(site), (0.3, 2))
            time.sleep(self.dice.uniform(0.3, 2))

    def under_strain(self, run):
        """Single faults of the active coordinator, and of the site that a burst is sent to."""
        def site():
            return strained_site(run["sites"], now_ms() - run["start_ms"])

        return [
            *(lambda aim=aim, harm=harm: self.hold(harm([aim()]))
              for aim in (lambda: self.site_leader(site()), self.active)
              for harm in (self.cluster.killed, self.cluster.paused)),
            lambda: self.hold(self.cluster.cut(site())),
        ]

    def all(self):
        cluster, hold = self.cluster, self.hold
        killed, paused, cut = cluster.killed, cluster.paused, cluster.cut

        def during_a_cut(scene):
            site = self.site()
            hold(cut(site), meanwhile=lambda: scene(site))

        return [
            *(lambda aim=aim, harm=harm: harm(aim()) for aim in (self.site_leader, self.active) for harm in (
                lambda name: hold(killed([name])), lambda name: hold(paused([name])),
                lambda name: hold(killed([name], "empty")), self.old_disk)),
            lambda: hold(killed([self.log_leader()], "empty")),
            lambda: hold(paused([self.log_leader()])),
            lambda: hold(paused([self.active()]), (0.3, 1)),
            lambda: hold(cut(self.dice.choice(cluster.locations))),
            lambda: hold(cut(self.site(), "--one-way")),
            lambda: hold(cut(self.active_location())),
            lambda: hold(cut(self.active_location(), "--one-way")),
            lambda: hold(killed(cluster.places[self.active_location()])),
            lambda: self.flap(self.site()),
            lambda: during_a_cut(lambda site: hold(killed([self.active()]))),
            lambda: during_a_cut(lambda site: hold(paused([self.active()]))),
            lambda: during_a_cut(lambda site: hold(killed([self.site_leader(site)], "empty"))),
            lambda: hold(killed(cluster.places[self.site()])),
            lambda: hold(killed(cluster.coordinators)),
        ]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster", type=Path, help="the cluster's folder")
    parser.add_argument("record", type=Path, help="the folder that record.py is writing; faults.json goes there")
    parser.add_argument("--insitu", default="./insitu")
    options = parser.parse_args()

    run = json.loads((options.record / "run.json").read_text())
    cluster, dice = Cluster(options.cluster, options.insitu), random.Random(f"{run['seed']}-faults")
    scenes, last_start_ms, left = Scenes(cluster, dice), run["end_ms"] - CALM_END_MS, []
    choices, first_ms = (scenes.under_strain(run), SURGE.since_ms + 5_000) if run["strain"] else (scenes.all(), 15_000)
    time.sleep(max(0, run["start_ms"] + first_ms - now_ms()) / 1000)
    try:
        while now_ms() < last_start_ms:
            left = left or dice.sample(choices, len(choices))
            left.pop()()
            cluster.await_ready(last_start_ms)
            time.sleep(dice.uniform(3, 8))
    finally:
        (options.record / "faults.json").write_text(json.dumps(cluster.listed))


if __name__ == "__main__":
    main()
