#!/usr/bin/env python3
"""Holds a record and its list of faults against the promises. Exits with 1 if one is broken."""

import argparse
import gc
import json
import sys
from pathlib import Path

import check_changes
import check_isolation
import check_log
import check_matches
import check_saved
import check_status
from faults import Faults
from history import History
from report import Report


def check(history, faults):
    report = Report()
    for module in (check_saved, check_log, check_matches, check_status, check_changes, check_isolation):
        for one_check in module.CHECKS:
            one_check(history, faults, report)
    return report


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record", type=Path, help="the folder that record.py wrote")
    parser.add_argument("--faults", type=Path, help="a JSON list, as the README describes")
    parser.add_argument("--examples", type=int, default=1, help="findings to show of each episode")
    options = parser.parse_args()

    gc.disable()  # Millions of events stay until the end; looking for garbage would double the time.
    history = History.read(options.record)
    faults = Faults(json.loads(options.faults.read_text()) if options.faults else [], history)
    report = check(history, faults)
    for line in report.lines(history.run["start_ms"], faults, options.examples):
        print(line)
    return bool(report.broken)


if __name__ == "__main__":
    sys.exit(main())
