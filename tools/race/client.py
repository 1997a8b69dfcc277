"""Sends the changes in an open loop, and notes when each is saved and when each timed port is said to be up."""
import asyncio
import contextlib
import math
import multiprocessing
import statistics
import time

import clock
from host import Lap
from workload import Workload

BACKLOG_SECONDS = 20  # After a load, for the changes that are still unanswered.
FAR_TOO_SLOW_SECONDS = 1  # A load with such a median ends the run, unless it is the first.


async def send_all(api, lap, changes):
    saved, ups = [], [(change, api.up(change.port)) for change in changes if change.span]

    async def send(change):
        await api.send(change)
        if not change.span:
            saved.append(round(time.monotonic() - lap.start - change.due, 4))

    with contextlib.suppress(TimeoutError):
        await asyncio.wait_for(lap.play(changes, send), lap.load.seconds + BACKLOG_SECONDS)
    await asyncio.wait([up for _, up in ups], timeout=lap.load.patience)
    lap.facts["saved"] = sorted(saved) + [math.inf] * (len(changes) - len(ups) - len(saved))
    lap.facts["up"] = [up.result() - lap.start - change.due if up.done() else math.inf for change, up in ups]


async def drive(host, system):
    work, laps = Workload(host.plan), []
    host.clock.meet()
    api = await system.connect()
    await api.populate(work)
    for load in host.plan.loads:
        changes = work.changes(load)
        laps.append(lap := await asyncio.to_thread(Lap, host, load))
        api.retries.clear()
        await send_all(api, lap, changes)
        lap.facts["retries"] = dict(api.retries)
        hopeless = len(laps) > 1 and statistics.median(lap.facts["up"]) > FAR_TOO_SLOW_SECONDS
        if await asyncio.to_thread(lap.finish, hopeless or math.inf in lap.facts["saved"]):
            break
    await asyncio.to_thread(host.clock.meet)
    return laps


def run(host, system):
    multiprocessing.Process(target=clock.serve, args=[host.plan], daemon=True).start()
    laps = asyncio.run(drive(host, system))
    time.sleep(3)  # The others are still reading the clock.
    return laps
