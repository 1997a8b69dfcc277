# Reusing port numbers and keys while a switch lags

## The problem

Two requirements pull against each other.

- A lagging switch still holds rules for a deleted port. If that `ofport` goes to another tenant's
  VM, the VM gets the old tenant's traffic. So reuse must wait for the switch.
- Rules must follow from the accepted changes alone. The checker replays them through a fresh state
  machine, and knows nothing of when switches confirmed.

The obvious allocator, "skip numbers that are not settled yet", meets the first and breaks the
second: the number that a port gets would depend on timing. This was seen on paper, not in a run.

## Options

| option | replay | cost |
| --- | --- | --- |
| skip unsettled numbers, and show `Settle` commands among the groups | exact only for a reader that follows them | every outside checker must model settling |
| skip them, and write the chosen number into the accepted operation | exact | the committed order no longer shows what the client sent |
| never skip; refuse with 503 while unsettled | exact | a migration keeps its `ofport`, so it would hit a fresh release now and then and wait a round of settling |
| remember each number's last tenant for ever | exact | grows with every port ever bound: up to 65,000 entries for each switch |
| **skip for a fixed count of changes; after that, refuse while unsettled** | exact | at most 20,000 changes' releases in memory |

The last was built; the others were only reasoned about. Its rule is that confirmations may refuse a
change but never alter a choice. A refused change allocates nothing, so a replay in which everything
is always settled makes the same choices. `ConfigPropertiesTest` checks this with random batching and
random, partial settling.

## What else it took

- **One frontier is not enough.** With a single "all switches are past G", one dead switch would
  leave every later release in the cluster unsettled. An `ofport` means something only on its own
  switch, so `Settle` lists the switches that it does not speak for. Keys travel in packets, and do
  need every switch.
- **Keys are not remembered one by one.** At several hundred deletions a second, a switch that is
  dead for a day would mean tens of millions of entries. `KeySpace` keeps one group number for each
  half of the space, and single entries only for keys that outlive their half. A first sketch kept one
  number for the whole space; under load it would never have been settled at the moment of the wrap.
- **An explicit `ofport` cannot pass between tenants within one change**, as no confirmation can come
  in between. That is a 409, where a 503 would be retried for ever.
- **One accepted operation does differ from what was sent.** A tenant cannot name a port's switch, so
  its `put` must not unbind the port as an operator's would. The group shows that `put` with the
  switch filled in, so that a replay needs no notion of callers.
- **A mistake: releases were first filed under the switch's key.** Deleting a switch and registering
  it again gives a new key, with the old rules still on the hardware, so its first port got number 1
  whoever had had it. This was found on rereading, after the property tests had passed: they check
  replay, not isolation. Releases are now filed under the datapath id.
- **That was not enough.** The old key's shard forgets the switch at once, so a report could cover the
  release and name nobody as lagging, up to the group that registers the switch again. Such releases
  now count from that group, which only the new key can confirm.
