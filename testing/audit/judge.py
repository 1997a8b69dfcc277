"""Runs every part of the judge over a run's evidence, and then over corrupted copies of it."""

import gc
import multiprocessing
import os
from collections import defaultdict

import corruptions
import judge_answers
import judge_conditions
import judge_fairness
import judge_figures
import judge_load
import judge_status
import judge_tables
import judge_timing
import judge_views
import record
from history import History
from verdicts import FAILED, INCOMPLETE, PASSED, Verdicts

# The evidence, which forked workers inherit and may corrupt.
history = timelines = arrivals = None
# The parts that speak to each promise. For one that the run never tried, they are not known.
judges = defaultdict(list)


def replay(switch, corrupt=None):
    with open(history.setup.logs[switch]) as lines:
        if corrupt:
            lines = list(lines)
            corrupt(lines)
        done = judge_tables.Replay(history, switch, timelines[switch]).run(lines)
    return done.verdicts, done.arrivals, done.wrongs


def with_arrivals(part):
    return lambda history, verdicts: part(history, arrivals, verdicts)


PARTS = [*judge_answers.PARTS, *judge_views.PARTS, judge_conditions.judge, judge_load.judge,
         *map(with_arrivals, [judge_timing.delays, judge_timing.claims, judge_status.judge,
                              judge_figures.judge, judge_fairness.judge])]


def judge_record(history, verdicts, parts):
    for part in parts:
        found = Verdicts()
        part(history, found)
        verdicts.merge(found)
        for promise in found.cases:
            judges[promise].append(part)
    return verdicts


def violations_after(index):
    """How many violations of its promise a corruption leaves; None if the run has nothing to corrupt."""
    promise, corrupt = (corruptions.OF_RECORD + corruptions.OF_LOG)[index]
    if index >= len(corruptions.OF_RECORD):
        switch = min(history.order["busy0"][-1].affected)
        return len(replay(switch, corrupt)[0].broken[promise]) - len(replay(switch)[0].broken[promise])
    try:
        corrupt(history, arrivals)
    except IndexError:
        return None
    return len(judge_record(History(history.lines), Verdicts(), list(judges[promise]) or PARTS).broken[promise])


def judge(folder):
    """Prints the verdicts, and returns the outcome."""
    global history, timelines, arrivals
    gc.disable()  # Nothing here is garbage, and a collection in a worker would copy all the evidence.
    history = History(record.read(folder / "audit.jsonl"))
    history.lines["load"] = judge_load.read(folder)
    timelines, arrivals, verdicts = judge_tables.timelines(history), {}, Verdicts()
    cores = len(os.sched_getaffinity(0))
    with multiprocessing.Pool(cores) as pool:
        for switch, (found, times, wrongs) in zip(history.setup.logs, pool.imap(replay, history.setup.logs, 4)):
            verdicts.merge(found)
            arrivals[switch] = times
            history.lines["wrong"] += wrongs
        pool.close()  # An idle worker can miss the signal to end.
        pool.join()
    judge_record(history, verdicts, PARTS)
    print("\n".join(verdicts.lines()), flush=True)

    every = corruptions.OF_RECORD + corruptions.OF_LOG
    with multiprocessing.Pool(min(cores, 16), maxtasksperchild=1) as pool:
        counts = pool.map(violations_after, range(len(every)), 1)
        pool.close()  # A worker that has only just been forked would miss the signal to end.
        pool.join()
    missed, untried = [], []
    for index, ((promise, corrupt), count) in enumerate(zip(every, counts)):
        before = len(verdicts.broken[promise]) if index < len(corruptions.OF_RECORD) else 0
        if count is None:
            untried.append(f"\n  nothing to corrupt for {corrupt.__name__}")
        elif count <= before:
            missed.append(f"\n  it MISSED {corrupt.__name__}")
    caught = len(every) - len(missed) - len(untried)
    print(f"The judge caught {caught} of {len(every)} corruptions of this evidence.", *missed, *untried)
    if missed or verdicts.any_is("BROKEN"):
        return FAILED
    return INCOMPLETE if untried or verdicts.any_is("UNTRIED") else PASSED
