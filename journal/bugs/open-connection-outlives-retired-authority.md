# An open connection under a retired authority kept the switch

Status: fixed

**Found by** the tester of the operator's tools.

**How it showed.** After all three steps of replacing the authority, it still read every rule.

**Cause.** Open vSwitch checks a certificate only at the handshake.

**Fix.** Within 5 s of an authority leaving `ca.pem`, the agent ends the bridge's connections. It notes the authorities in a file, so a change while
it is away counts too.

**Test.** `BindingTest.anOpenConnectionEndsWhenAnAuthorityIsRetired`, which failed without the fix.

**Cost.** Controllers connect again once. The rules stay.
