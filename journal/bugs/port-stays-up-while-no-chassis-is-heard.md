# While no chassis controller of its shard was heard, a dead guest's port read as up

Status: fixed

**Found by** the list of known bugs.

**How it showed** With both replicas of a chassis shard down, its ports kept their last `up`, and `wait=up` succeeded at once. Only the status said that anything was amiss.

**Cause** `up` is true or false, and only a chassis controller's word changes it.

**Fix** From feature level 6, such a port also has `up_stale: true`, in every answer that shows it, and it ends no `wait=up` or `--wait-up`. A page of events has the same mark. `UnheardSwitches`
finds the switches on which the member has no replica's word. That includes one that a restarted replica has yet to look at. One member that hears keeps the log right for all,
so a member that does not asks the others first. `false` needs no mark: it already covers a switch that nobody sees.

These were worked out and not built:

| option | why not |
| --- | --- |
| record the ports as down, or leave `up` out | An orchestrator takes healthy machines for gone, and `spare_running` stops guarding them |
| refuse the read | Lists, exports and `apply` would stop whenever a chassis shard does |
| keep the mark in the log, with port events | Each outage would make two events for every port, a half of all that the history holds. A program for 0.4.0 would read each as "came up" |

**Test** `PortsUpTest.whileNoChassisControllerIsHeardEveryAnswerSaysThatUpIsStale` and `aPortIsStaleUntilANewChassisControllerHasLookedAtItsOwnSwitch`. Both fail without the fix.
They replace an expected failure that wanted `up` itself to be false or absent.

**Cost** A program that reads only `up` still sees the last value. Like `installed`, the mark is of the moment and has no event. It comes within 0.25 s of the link's end, or 1 s later if another member hangs. On real Open vSwitch it showed 1.0 s after `tern chaos kill` was typed, and 4.3 s after `pause`.
If no one member hears every shard, a port can be marked though some other member hears of it. Four more bytes for each port that is up.
