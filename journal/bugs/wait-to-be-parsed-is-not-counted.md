# A long change's wait to be parsed did not count toward its deadline

Status: fixed

**Found by** the audit's `overload`, in CI.

**How it showed.** Two of a bully's changes got their 429 after 5.6 s. The manual allows 4.5.

**Cause.** A body over 8 KiB is parsed in its tenant's lane of the workers, which holds a busy tenant to a tenth of a processor. Admission began to count only after that,
so the two waits added up, and the first had no bound. Such a change could also be accepted too late for the bound of 10 s. Reads and dry runs counted each of their visits to a lane apart.

**Wrong guesses.** The pacing of refusals, which holds none past 0.7 s. Then TLS handshakes, since the late refusals came 25 ms apart. That was the lane's rest after each parse.

**Fix.** All of a request's jobs share one deadline, and admission takes what is left of it. A lane serves the earliest deadline first, and rests past none.
A tenant's change that is overdue is refused unparsed. A request's own parsing is not counted, or a slow machine could never take the largest change.

**Test.** `QueuesTest.theWaitToBeParsedCountsTowardAChangesDeadline` and `FairPoolTest.noJobIsHeldBackPastItsDeadline`.
