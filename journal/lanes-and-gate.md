# Tests in lanes, a gate, and tests that fail by chance

## Problem

The full run took 25 minutes, so changes were merged on a few hand-picked tests. In one run of Maven a module's tests wait for those of every module
that it uses, and the slowest suites mostly sleep. Most of the 32 cores stood idle.

## Choice

`tools/test` compiles once, and then runs several Mavens that skip compiling. Each takes one kind of test.

| Lane | Runs | Why there |
| --- | --- | --- |
| units and simulations | first, alone | They keep cores busy, and time nothing |
| the log's members; the API; real processes | side by side | They wait more than they compute |
| those tagged `alone` | last | They need most of the machine |

The full run came to 15 minutes. The gate is the first lane, the API, the linters and one real cluster, and took 3.5.

The gate does not cover the rules on real switches. Two late changes of rules broke `TearingTest` and `RealSwitchFaultTest`, which it leaves out.

## Tests that fail by chance

One commit passed the full run on a quiet machine, and then failed two tests in the next. The first guess was a slow machine. That was wrong for both.

- **`PartialWorkTest` had found a fault in the client.** It began tries until the very end of its patience. One that the deadline cut short made a write that was
  refused every time into one that "may have been applied". The client now begins no such try in the last second, or the last third of a shorter patience.
- **The paused chassis controller did not always race.** The test demands that a switch refuses a stale bundle. A controller that hears its twins first on waking
  sends none, as in 2 of 12 runs. The test now repeats the pause until one is sent, and the checker judges every turn.
  Cutting the sleeper off from its twins would force the race in one turn, but that is another fault.
- **`AgentMemoryTest` had found a gap between two fixes,** in a later run. A gateway asks for an address that it loses, so that the heir's answer sets the physical
  network right. One that had yielded asked then, and not again when its rules went. The test most likely passed whenever the heir happened to use
  that same address to ask for its router. The gateway now asks both times.
- **The audit had found [a wait that was not counted](bugs/wait-to-be-parsed-is-not-counted.md).** With that fixed, one overload in five still had a late 429 on a machine with 126 runnable threads,
  where a trip through the log took over a second. CI had given the audit 100, since it ran beside the three lanes that start processes.
  It now runs at the start, beside the first lane, which yields its cores.
- **The record twice called a right refusal wrong,** in about a dozen runs of one seed, whose requests differ with their timing. Its model took a resource for absent after a put with no fields.
  And it skipped states in which only other tenants differed, though a change of an external network depends on those.
- **`AssociationsTest` waited for the switches to rest while it flooded them.** That ends only if a gap in the flood is seen, and once none was for two minutes.
  Under a flood the rack now waits half a second at most. The test's packet must still pass while the flood lasts.

So a pass says little about a test with a race in it, and a few passes do not say much more: these had passed every full run before.
Running the suites over and over on a machine with twice as many runnable threads as cores is a cheap way to find such tests.
The first such run found a constructor that handed its object to a listening port too early, in 3 of 71 classes.
