# `ovs-ctl restart` undoes a change that arrived after it saved the rules

Status: a limit, which [the guarantees](../../docs/guarantees.md#switches) state

**Found by** the testers of faults on hypervisors.

**How it showed.** A port that was disabled in that moment got traffic again, until a controller returned.

**Cause.** `ovs-ctl` dumps the rules, restarts the daemons, and puts the dump back. The dump is a read like any other, so nothing can hold changes
back after it. Controllers are shut out until the rules are back (`bridge_configure_remotes`).

**Fix.** The older rules pass no packet, [whether an agent saw the change](saved-rules-pass-packets.md) or [not](unwitnessed-restart-undoes-revocation.md).
The table itself still goes back.

**What a fix would take.** Two other promises matter: (1) a change is installed while the agent is down or hung, and (2) after `ovs-ctl restart` a switch whose agent ran throughout needs no controller.

1. Take two runs that are the same up to the dump. In run A nothing more happens. In run B the agent then stops, and a change is installed, as (1) demands.
2. The dump is the same in both. So is the database, since controllers speak only OpenFlow. They could [leave a mark in the kernel](unwitnessed-restart-needs-a-controller.md), but only an agent would read it.
3. The new switch takes no controller until the dump is back. In B no agent runs either, so B's table follows from the dump and the database alone.
4. By (2), A's table is the dump. So B's is too, unless the dump goes back only with the agent's help.

A second reading checked these steps. It found the mark, which step 2 had denied, and which does not change the conclusion.

That last way exists: a `flow_limit` in the database could refuse the dump until the agent lifts it. But nobody may be there to set it when the switch stops, so it would have to stand all the time, and it would refuse the controllers' rules as well.
A rule that spoils every dump, with the agent putting back its own copy, would keep both promises. It would have the agent save every table after every change, and `ovs-ctl restart` report an error each time. That was not built, since the older rules pass no packet.

**Tried.** `ovs-save` keeps no meters, so one rule that names a meter spoils the dump, unless the agent adds that meter first. It would do so only for the newest rules, and needs no copy of them.
`experiments/switch-alone/spoiled_dump.py` restarts a bare Open vSwitch 3.1 by the steps of `ovs-ctl`, with a stand-in for the agent:

| The agent | Restarts in which the rules came back |
| --- | --- |
| is down | 0 of 10, in each of five runs |
| dials every 20 ms | 40 of 40, in each of four runs |
| dials every 100 ms | 17 of 40 |

So it keeps old rules out, but `ovs-ctl` does not wait, and (2) would hang on a race. An agent that is a tenth of a second late would leave a whole hypervisor dark until a controller comes. That is worse than old rules that pass nothing, so it is not in the agent.

**A third reading** tried to break the proof that no system can keep the table from going back.

| Attack | Result |
| --- | --- |
| Let the dump go back only with the agent's help | This is the gap in step 4, so the proof is of less than it seems: it holds for a switch that has only the dump and the database. With the agent's own copy the table need never go back |
| Have controllers write the database | They could then raise a `flow_limit` only by a second protocol, with a write that each change waits for. And it would refuse a current dump too |
| Have the agent empty an older table | The table has been back for a moment by then, and for good if the agent is down |
| Let old rules expire | `ovs-save` drops their age, and an outage must flush nothing |

So the limit stands for the rules that `ovs-ctl` is allowed to put back. The one way round it spoils every dump, and makes `ovs-ctl restart` report an error. No packet would fare otherwise, so the promise has this one exception.

**Test.** `SavedRulesTest.aTableThatWentBackForwardsNothingUntilItIsTheNewestAgain`.
