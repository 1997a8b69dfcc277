# A member whose folder an older release had refilled is taken for a replaced process

Status: open

**Found by** the tester of the log's fixes.

**How it showed.** A member was upgraded and rebooted, went back to 0.4.0, got a new disk there, and was upgraded again. It then refused all
requests, saying that another process had been started under its name.

**Cause.** Its peers remember its [life](second-process-votes-away-change.md), and the new folder has none. That is just how a process of
0.4.0 looks that was replaced while it hung, and then upgraded.

**Fix.** None. Giving such a folder a new life without proof would let that replaced process back in. A second restart takes the member through
the gate, and mends it. Nothing is lost.

**Test.** `ReplacementTest.aWholeFolderWithoutLivesCarriesOn` checks that the restart mends it, and is expected to fail before that.
