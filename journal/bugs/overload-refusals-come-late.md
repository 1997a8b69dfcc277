# In an overload, over one refusal in a hundred took 4.5 s

Status: fixed

**Found by** `OverloadTest`, which wants 1 s at p99.

**How it showed.** On a free machine of 32 cores, its cases took up to 4.51 s at p99. Every accepted change was in time.

**Cause.** A change that has queued for 0.7 s is refused, or told to stay. It was told to stay whenever there was room at that moment, even in a flood. But room does not help a change that waits for the
[bulk lane](bulk-lane-outruns-admission.md) or for a turn. The client record showed it: 3,500 of 3,700 late refusals said "behind other work", and came ten seconds into the overload. That they came at its onset, when a slowdown looks like a stall, was a wrong guess.

**Fix.** For 6 s after any refusal for want of room, no change is told to stay, and one that waits for a turn behind others is refused after 0.25 s.
One case in six then failed with no refusal at all: the clients had too few connections to overflow the queue. So a queue that has stood for 4.5 s now counts as an overload too. Remembering a flood for 6 s had not been enough.

**Test.** `OverloadTest`, at its old limits. `QuickRefusalsTest.inAnOverloadNoRefusalIsLateWhateverHoldsTheChangeUp` and `aQueueThatStandsIsCutThoughItsClientsAreTooFewToOverflowIt`. The runs are in [bound](../bound.md).

**Cost.** In an overload the heaviest tenants get a 429 for changes that used to be saved after up to 4.5 s. Outside one, a refusal can still take the stated 4.5 s.
