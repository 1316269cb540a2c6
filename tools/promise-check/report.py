"""Collects findings, and says how much was looked at, so that an empty check can't pass unnoticed."""

from collections import defaultdict

import numpy as np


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
            by_faults = defaultdict(list)
            for moment_ms, detail in sorted(findings):
                by_faults["; ".join(faults.near(moment_ms))].append(((moment_ms - start_ms) / 1000, detail))
            for cause, found in by_faults.items():
                yield f"    {len(found)} from {found[0][0]:.1f} to {found[-1][0]:.1f} s, near: {cause or 'no fault'}"
                yield from (f"        {second:.1f} s: {detail}" for second, detail in found[:examples])
        for name, values in self.figures.items():
            low, median, high, top = np.percentile(values, [0, 50, 99, 100], method="higher")
            yield f"{name}: {len(values)} values, min {low:.0f}, median {median:.0f}, p99 {high:.0f}, max {top:.0f}"
