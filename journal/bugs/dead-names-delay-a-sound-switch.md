# Dead switches' names kept a sound switch empty

Status: fixed

**Found by** a search through the faults that other operators report.

**How it showed.** With one site off, and its name server too, a change on a restarted switch of another took 55 s beside 96 such names.

**Cause.** A loop looked names up on 8 threads with one queue, and each dead name held a thread for 10 s.

**Fix.** Each name that is being looked up has a thread of its own, and all its dials share that look-up. So there are at most as many threads as names. No other pool is filled by dials.
A resolver without threads, such as Netty's, would pass over the host's own sources of names.

**Test.** `NettyLoopTest.noNumberOfHangingNamesDelaysAnotherAndEachIsLookedUpOnce`, which fails without the fix.
