# A wrong `dst_port` on the Geneve port was never mended

Status: fixed

**Found by** the tester of clients.

**How it showed.** Pings between hypervisors failed, also after `tern-attach`.

**Cause.** The agent only checked that its own two options were there.

**Fix.** It also removes a `dst_port`, `in_key`, `out_key` or `packet_type` that differs from the default.

**Test.** `BindingTest.aBrokenBridgeIsMended`, which failed without the fix.
