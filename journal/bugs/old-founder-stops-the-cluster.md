# One old disk lost a saved change and stopped the majority, in a cluster that had grown from one member

Status: fixed

**Found by** the tester of the core.

**How it showed.** The first machine booted from an image of before the growth, with its old cluster file. It served alone for a moment, took a revoked token, and acknowledged a change. The chassis controllers
testified against its log, and the two sound members then refused everything too.

**Cause.** A sole member has nobody to ask, so JRaft elected it at start. And a member took any peer's [doubt](old-disks-say-installed.md) for one about its own log.

**Fix.** A sole member that no note vouches for first listens for 2 s (`LaterVoters`). A hello has the sender's log end, if that log makes it a voter. If one is later, the start is refused. No member takes a doubt from one that
has itself as the only voter. [What is left](old-founder-leads-alone.md) takes a second fault.

**Test.** `OldFounderTest` (`tools/mutants 1 hearing-later-voters doubting-alone`).

**Cost.** A cluster's only input controller starts 2 s later after a reboot.
