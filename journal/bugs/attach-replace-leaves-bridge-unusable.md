# `tern-attach --replace` succeeded, and the switch never got a rule

Status: fixed

**Found by** the tester of clients.

**How it showed.** The status said that it does not speak OpenFlow 1.5.

**Cause.** The former controller had limited the bridge's `protocols`, and nothing looked at them.

**Fix.** `tern-attach` and the agent add 1.5 and 1.0 to a list that is not empty.

**Test.** `BindingTest.aBrokenBridgeIsMended`, which failed without the fix.
