# `--diff` and `get` printed an IPv6 rule as the IPv4 one

Status: fixed

**Found by** the tester of the clients.

**How it showed.** A change of family showed as `- ingress tcp/22` and `+ ingress tcp/22`.

**Cause.** A rule's text was made from a list of members that was kept by hand. The same list had [hidden `icmp_type`](diff-hides-icmp-type.md).

**Fix.** The short form of a rule, route or listener removes the members that it prints, and all others follow as `name=value`.

**Test.** `DiffTest.aRuleShowsItsFamily` and `noShortFormHidesAMemberThatItDoesNotKnow`.
