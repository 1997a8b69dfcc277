# A floating IP read ACTIVE although no gateway had an uplink

Status: fixed

**Found by** a trial under real Nova.

**How it showed.** With no interface labelled for the external network, a floating IP turned `ACTIVE`.

**Cause.** The status said only that Tern held the resource. The API did not tell which uplinks work.

**Fix.** It now [does](vlan-leaves-untagged.md), and the status needs one. A gateway that is not heard counts as it last was, since switches go on forwarding without controllers.

**Test.** `test_uplinks`: `test_a_floating_ip_is_active_only_while_a_gateway_has_an_uplink`.
