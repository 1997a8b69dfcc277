# The limits counted two rules too few for a provider network's router

Status: fixed

**Found by** `IncrementalCompilerTest.equalsThePlainCompilerOnProviderNetworks`, in the full run after [the fix that added those rules](routed-call-waits-for-a-migration.md). No release had it.

**Cause.** The recipe's bound was raised, and not the state machine's estimate, which is kept apart so that old logs replay.

**Fix.** The estimate counts them. Provider networks need level 9, so no released log is affected.

**Test.** That one, in its seventh case.
