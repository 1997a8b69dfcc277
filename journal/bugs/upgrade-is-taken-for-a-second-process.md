# A member whose folder an older release had refilled was taken for a replaced process

Status: fixed

**Found by** the tester of the log's fixes.

**How it showed.** A member was upgraded and rebooted, went back to 0.4.0, got a new disk there, and was upgraded again. It then refused all
requests, saying that another process had been started under its name.

**Cause.** Its peers remember its [life](second-process-votes-away-change.md), and the new folder has none. That is just how a process of
0.4.0 looks that was replaced while it hung, and then upgraded.

**Fix.** Such a process shuts its gate again, draws a life, and gets proof, as after a reboot. It does so only if its folder has no life, and
the life that it hears of began before the process did. One that hung and was replaced still drops out. The clock only chooses between two safe answers.

A new life without proof would let a replaced process back in. Asking proof of every folder without a life would stop an upgrade while a member is down.

**Test.** `ReplacementTest.aWholeFolderWithoutLivesCarriesOnOnceItHasProof` (`tools/mutants 1 proving-a-folder-without-lives`), and
`GateSimulationTest.aGateThatShutsAgainLosesNothing`. To spin's model it is a reboot.

**Cost.** One election, in that case only.
