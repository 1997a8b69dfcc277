# An input controller that hears only a cut-off chassis replica says reached too early

Status: fixed

**Found by** the tester of faults, in one of 172 such answers of a recorded run. Just as a cut zone returned, its input controller answered `reached`
and named a living switch of another zone as pending. That switch had the change already.

**How it shows.** On a cluster from `tern up --logical 2 --chassis 2 --switches 4 --partitionable`, with a tenant on every switch:

```sh
tern chaos cut-switches chassis-0
tern chaos cut chassis-1 --from chassis-0
tern chaos cut chassis-1 --from input-0
```

Four seconds later, a change with `wait=reachable` at `input-0` gets `reached: true`, with all four switches pending, though `chassis-1` drives them all.
One sound switch did not have the change yet, and another was refusing its rules, which must be waited for. At `input-1` the answer is right. `installed` is false at both.

**Cause,** from reading the code. A replica reports a switch as lost if it cannot reach it and knows of no twin that does. An input controller that does not hear the twin takes that word.
It cannot tell this from the loss of a zone with both the twin and the switch, where it must answer.

**Fix.** The word of a replica that has lost its twin too counts only while [a majority hears no chassis controller that this member misses](../away-switches.md#whose-word-that-a-switch-is-away).

**Test.** `DutiesTest.aSwitchIsNotOutOfReachWhileAnotherMemberHearsTheTwinOfTheReplicaThatLostIt` and `AwaySwitchesTest`, which fail without the fix.
