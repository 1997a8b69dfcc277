# An unfiltered client's second SYN passed a revoked rule as a reply

Status: fixed

**Found by** the packet model's seed 11301, in round 43.

**How it showed.** A server's switch forgot a TCP connection, and the server lost its ingress rule. It then sent a segment, which its egress rules allowed and the client's switch refused. The client's next SYN from that port reached the server.

**Cause.** That segment left an entry at the server's switch, with the server as the guessed opener. The client's tracker still had the old connection, and called the new SYN invalid.
An unfiltered port lets such packets through with no claim, so the server's switch took it for a reply.

**Fix.** An unfiltered port's invalid SYN claims to open, as a filtered port's does.

**Test.** `OpenersTest.anUnfilteredClientsSecondSynIsNoReplyToWhatItsServerSentAfterForgetting`, which fails without the fix.
