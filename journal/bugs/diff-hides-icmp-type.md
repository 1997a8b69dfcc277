# `--diff` hid that an ICMP rule was widened

Status: fixed

**Found by** the tester of the clients.

**How it showed.** It printed `- ingress icmp` and `+ ingress icmp`.

**Cause.** A rule's text left out `icmp_type` and `icmp_code`.

**Fix.** It has both, in `get` and `audit` too.

**Test.** `CommandLineTest.aRuleShowsItsIcmpTypeAndCode`, which fails without the fix.
