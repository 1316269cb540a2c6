"""Collects findings, and says how much was looked at, so that an empty check can't pass unnoticed."""

from collections import defaultdict

import numpy as np

EPISODE_GAP_S = 4


def episodes(findings):
    """Findings that follow each other closely, and so probably have one cause."""
    groups = []
    for second, detail in sorted(findings):
        if not groups or second - groups[-1][-1][0] > EPISODE_GAP_S:
            groups.append([])
        groups[-1].append((second, detail))
    return groups


class Report:
    def __init__(self):
        self.checked = defaultdict(int)
        self.broken = defaultdict(list)
        self.figures = defaultdict(list)

    def hold(self, promise, kept, moment_ms, detail):
        """Counts one observation. `detail` is a function, as most are never described."""
        self.checked[promise] += 1
        if not kept:
            self.broken[promise].append((moment_ms, detail()))
        return kept

    def measure(self, name, value):
        self.figures[name].append(value)

    def lines(self, start_ms, faults, examples):
        for promise, count in sorted(self.checked.items()):
            findings = self.broken.get(promise, [])
            yield f"{'BROKEN' if findings else 'kept  '} {promise}: {len(findings)} of {count}"
            for found in episodes([((moment_ms - start_ms) / 1000, detail) for moment_ms, detail in findings]):
                cause = "; ".join(faults.near(start_ms + found[0][0] * 1000)) or "no fault"
                yield f"    {len(found)} from {found[0][0]:.1f} to {found[-1][0]:.1f} s, first near: {cause}"
                yield from (f"        {second:.1f} s: {detail}" for second, detail in found[:examples])
        for name, values in self.figures.items():
            low, median, high, top = np.percentile(values, [0, 50, 99, 100], method="higher")
            yield f"{name}: {len(values)} values, min {low:.0f}, median {median:.0f}, p99 {high:.0f}, max {top:.0f}"
