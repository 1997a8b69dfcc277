# A stalled replica hid the death of a switch that it had never heard of

Status: fixed

**Found by** the tester of reach and healing.

**How it showed.** One replica was cut from the logical layer. A switch was registered after that, and died. It was not failed over, the status did not list it, and `wait=reachable` ran out.

**Cause.** A replica lists only switches in trouble, and a missing entry was read as "I reach it".

**Fix.** Each entry names the group that gave the switch its address. A replica that lacks that group has no say on the switch: for the verdict, its twin, the status and spoiled tables. Ignoring every replica that is behind was not chosen: its connections are still good evidence.
A replica that loads a snapshot knows only when a switch was registered. So if it restarts after a change of address that its stalled twin has missed, that twin has a say until it is replaced.

**Cost.** One more number in a lagging switch's report, which older releases skip.

**Test.** `AwaySwitchesTest.aStalledReplicaHasNoSayOnASwitchThatItHasNotHeardOf`.
