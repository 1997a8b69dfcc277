# At a controller that was behind, deferred changes got no turn, and were refused after 4.1 s

Status: fixed

**Found by** `OverloadTest`, in a full run: over 1% of the refusals took 4.1 s. One follower had lost its leader for a moment, and had given 716 503s. That run's record was not kept, so the cause is that of a repeat.

**The repeat** paused one follower four times for 0.6 s in that test's overload. 329 deferred changes then waited until their 4.1 s were up. Two pauses of 0.4 s did not show it.

**Cause.** A member that is not caught up skipped the budgets that it applied, as out of date. But its own changes came back deferred from the same entries, and their verdicts are in those budgets.

**A wrong first guess:** a verdict can also overtake its change, since the two travel on different threads. That is so in the model, but mending it alone left the 329.

**Fix.** Verdicts are always heard, and one that comes early is kept for its change (`Tickets`). In one repeat, about 7,000 verdicts came while a member was behind, and the slowest refusal took 1.3 s.
That repeat still failed the test's limit of 1 s, since a pause of 0.6 s adds to the 0.7 s of a verdict. The test's input controllers use the serial collector, which stopped them for up to 0.32 s in another run. So a pause can still fail it.

**Test.** `LargeChangesTest.aDeferredChangeGetsItsTurnAtAControllerThatIsBehind`, for both ways.
