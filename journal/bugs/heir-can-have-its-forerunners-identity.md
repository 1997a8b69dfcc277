# One heir of an address pair in 65,535 has its forerunner's identity

Status: open

**Found by** reading, while [the order of tenures](pair-passes-to-an-heir-after-many-tenures.md) was mended.

**How it would show.** A new port that takes over a pair gets the answers to the last holder's open flows. Both belong to one tenant, and the heir's egress rules must allow the flow.

**Cause.** A connection's label has 16 bits for the holder, which are a hash of its key and its tenure. A port's next instance never meets its forerunner's in one round.
Besides, a tenant with over 32,759 ports that have pairs is not taken into a new round, since one change in a few would then rewrite them all. There an old holder can still hide later ones.

**Fix.** None was tried. The tenure alone would be unique within a round, but a restore gives tenures out again.

**Test.** None.
