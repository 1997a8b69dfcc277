# Keeping tests from harming each other

## The problem

CI refused four of five submissions after 0.7.0, each for another test, and about two of three full runs failed. Some causes were in Tern. But the run also
made failures of its own, and then deleted the evidence. This is from reading its scripts:

| Shared | What one test could do to another |
| --- | --- |
| Cores | About 50 JVMs ran unpinned on 32 cores. The black-box tests, with up to 25 more and two Maven builds, were awaited only after the timed tests. An election times out after 100 ms |
| The disk | Switches' logs delayed the syncs of every cluster |
| Process ids | `tools/upgrade-test` ended by killing an id that had long been free |
| Namespaces and processes | A killed fork left them to the tests after it |

## The design

`tools/suite` divides the run into jobs, and hands each some cores of its own. The longest start first, and a phase ends before the next begins.

| Phase | Jobs | Cores each | Temporary files |
| --- | --- | --- | --- |
| build | the Java linters, and the release's folder | all | |
| untimed | the black-box tests, Neutron and the release, which time only themselves | 6 to 16 | on disk |
| | forwarding and switches, which have one input controller and so no election | 4; the packet model 6 | in memory |
| | units and simulations | 2 | in memory, but for those of the log and the input layer |
| timed | clusters under load | 8 | on disk |
| | other clusters | 6 | on disk |
| | the log and the API in one JVM, and the command line | 4 | on disk |
| alone | `OverloadTest` | all | on disk |

A class is timed by its package unless it is listed, so a new one is safe by default. Timed classes keep the disk, since syncs that cost nothing would loosen them.

As root, each job runs in `tools/sandbox`. The kernel then ends its processes and frees its namespaces and memory, however it ends.
Only the upgrade keeps the machine's network, since it builds 0.7.0.

| Option | Verdict |
| --- | --- |
| Surefire's forks, through a wrapper of `java` that locks some cores | All forks of a module get the same share, their order is the alphabet's, and the black-box tests stay outside. Not built |
| JUnit's console launcher | It saves Maven's start, but would run tests otherwise than a developer does. Not built |
| One run of Maven for each job | Chosen. It costs about 4 s a job. A run that selects no test first fetches Surefire's own libraries, since jobs have no network |
| A private `/tmp` | It would hide a checkout that is there. Each job has a folder in it instead, and its own `hsperfdata`, whose files are named by process ids |

Controllers start from the release's jars. That alone gave them no class archive: test clusters are `--small`, and the archive fitted only the other JVM profile.
`make-cache` now records one for each.

The audit needs the most. On six cores that it shared with a build, on a busy machine, bullies waited up to 8 s for answers and one change took 10.2 s. It has 16.
`seconds.json` has the durations of a full run. Each run writes its own to `target/test-logs`.

In a network with only loopback, Netty warned in every process that it found no MAC. So the sandbox has a link that leads nowhere.

## Evidence

`@TempDir` and `Site` keep a failed test's folder. `KeptLogs` copies the logs out of the sandbox at the moment of the failure, and the summary prints each one's last warnings and lines.

Why `input-0` once ended in `BenchTest` is still not proven. Both candidates are gone, and a shell now stays behind each controller to add its exit status to its log.

- **A kill by a stored id.** Besides `tools/upgrade-test`, `tern chaos slow` and `stutter` and the audit's `signaller` signalled ids that they had read seconds before. They now look at the command line first.
- **A race at the start.** `InputController` announced its log before it had set `configuration`, which `logBudget` reads on another thread once the log is ready. The window was the start of the audit trail. No test forces it.

## Expected failures

One fails the run if its bug does not show. Those that use real time were read for an order of events that they leave to chance. Two tests of the log had raced,
and are marked `sometimes`. The others wait for their bug, or demand something that never comes.

## Full runs

Every full run of `.ci/run` since this design, on 32 cores.

| Commit | Minutes | Passed, failed, skipped | Failure | Cause |
| --- | --- | --- | --- | --- |
| `deb2cc10`, with builds beside it at the lowest priority | 26 | 3,553, 7, 57 | `NewHistoryTest`, five cases | [Rebooted members dialed no witness](bugs/rebooted-members-ask-no-witness.md) |
| | | | `StatusPageTruthTest`, also when repeated | [A switch that left at once had no date](bugs/switch-that-leaves-at-once-has-no-date.md) |
| | | | `OverloadTest`, also when repeated | Its new form [met an open bug](bugs/overload-test-gets-no-overload.md), and was reverted |
| `45743163` | 24 | 3,606, 0, 64 | none | |
| `a82a7fa5` | 24 | passed | none | |
| `120c42bc`, with builds beside it at a low priority | 26 | 3,751, 3, 57 | `BadReleaseTest` | [Two tiers passed a switch to and fro](waves.md) while one had yet to hear of the wave |
| | | | `ReferencePageTest` | A row of the pipeline's page had been edited by hand |
| | | | `OverloadTest` | The exact throttle [met the same open bug](bugs/overload-test-gets-no-overload.md), and was reverted. Repeats of the released form then [showed another](bugs/flood-near-capacity-is-refused-late.md) |
| `545e38ea`, with builds beside it at a low priority | 26 | 3,773, 0, 57 | none | |
| `8e6c6517` | 26 | passed | none | |
| `c7385a2f`, with builds beside it at a low priority | 26 | 3,975, 1, 63 | `RestartSimulationTest` | [An heir dropped what its switches had missed](bugs/heir-drops-what-its-switches-missed.md) |
| `23fee132`, the same until its timed tests | 26 | 3,977, 1, 63 | `OverloadTest`, which passed when repeated | Most likely, [deferred changes missed their verdicts](bugs/deferred-change-misses-its-verdict.md) |
| `e1bf37e4` | 25 | passed | none | |
| `77cd3532`, on 29 cores, with other tests beside it at a low priority | 39 | 4,089, 1, 69 | `IncrementalCompilerTest`, with a fixed seed | [Two new rules were not counted](bugs/provider-routers-answers-are-not-counted.md). The run was long because the audit's job takes every core when there are under 32 |
| `a23d1c54`, with a small cluster under load beside it for 24 minutes | 29 | 4,094, 0, 71 | none | |
| `12018a98`, with six runnable threads for each core; stopped after 28 minutes | | | `record` | Its judge did not know the empty patch of a quiet rollout, and demanded equal restraints of a revert. That case was not kept, and [the new judge](checks-0.9.0.md#fault-tests-that-changed) allows stricter ones |
| | | | `upgrade` | The upgrade outlasted its load, which is now longer |
| | | | `neutron` | The job passed its 20 minutes, and is now two |
| `72c329fc`, with testers' scripts beside its untimed jobs | 39 | 4,375, 0, 77 | none | |

Outside those runs, `UnreadOutputTest` failed once on starved cores, with empty output. By reading, the JDK may drain the pipe when the process exits, before the test has read it. The test now reads a named pipe of its own.
