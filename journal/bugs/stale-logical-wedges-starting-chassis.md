# A starting chassis controller never loaded while one logical controller was cut off from the input layer

Status: fixed

**Found by** the tester of the logical and chassis layers.

**How it showed.** The restarted controller logged `loads again from snapshots` every 2 s. Once its twin died too, saved changes never reached the switches.

**Cause.** The stale logical controller went on offering snapshots from which nobody could continue. All streams load again together and took their senders in turn, so in every round one of them asked the stale node.

**Fix.** When no sender can continue, each stream takes its next snapshot from the sender that has come furthest. A logical controller that hears no input controller still offers snapshots, so that a chassis controller can start during an outage of the input layer.

**Test.** `PartialCutsTest.aControllerThatRestartsBesideAnyCutServesAgain` tries 60 partial cuts, each with five restarts. It failed without the fix.
