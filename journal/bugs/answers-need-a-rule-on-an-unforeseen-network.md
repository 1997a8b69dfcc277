# Answers for an address behind an appliance need a rule on a network that the request did not foresee

Status: open

**Found by** reading [the fix for heirs of a pair](flows-of-a-pair-pass-to-its-heir.md), which caused it. Release 0.6.0 carried these packets, and also gave them to heirs.

**How it showed.** Two appliances on two networks listed one range. The route moved from the first to the second. A server with no egress rule could not answer an idle flow until its client sent again.

**Cause.** A port remembers an address's holders on two networks: the one that a request came from, and the one to which its router then led. It cannot tell whether a holder on another is an heir, so its answer counts as a new flow's first packet.
That also meets a guest whose own route leads to a third network. The agent remembers only the first network, for SCTP, DCCP and UDP-Lite.

**Fix.** [The second network](pairs-fix-lost-answers.md) was added. All would need a rule from each network to its tenant, which passes the frozen estimate of a tenant's rules. The agent's part was not built, for lack of time.
Give the server an egress rule for the range, and the appliance an ingress rule.

**Test.** `PairHeirsTest.answersFollowARouteToAHolderOnAnotherNetwork`, which is expected to fail.
