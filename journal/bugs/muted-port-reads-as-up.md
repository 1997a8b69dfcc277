# A port whose interface was set to `no-forward` by hand read as up

Status: fixed

**Found by** the authors, who listed it as a limit.

**How it showed.** It got nothing.

**Cause.** The map's entries did not look at the port's OpenFlow flags.

**Fix.** An interface with `no-forward` or `no-receive` does not count, so its port is down until the flag is cleared.

**Test.** `BindingTest.aPortIsDownWhileItsInterfaceIsMutedByHand`, which failed without the fix.
