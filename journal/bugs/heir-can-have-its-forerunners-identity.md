# An heir of an address pair can have an earlier holder's identity

Status: open

**Found by** reading, while [the order of tenures](pair-passes-to-an-heir-after-many-tenures.md) was mended.

**How it would show.** A new port that takes over a pair gets the answers to the last holder's open flows. Both belong to one tenant, and the heir's egress rules must allow the flow.

**Cause.** A connection's label has 16 bits for the holder, which were a hash of its key and its tenure. A port's next instance never meets its forerunner's in one round.
Besides, a tenant with over 32,759 ports that have pairs was not taken into a new round, since one change in a few would then rewrite them all. There an old holder can still hide later ones.

Two new ports were alike if, say, their keys are 377 apart and their tenures 24. Real packets showed it there.

**What is mended.** From level 9 a port stores a number with its tenure, and that is its identity. It is the tenure, counted from a start that follows from the cluster's id, which a restore draws anew.
So holders that follow each other are never alike. A port keeps its number in a new round, so peers no longer forget its flows then. Ports that have no number keep their hash, so the upgrade forgets nothing.
A tenant is now taken into a new round with up to 57,323 holders, which costs at most seven rewritten ports for each new tenure.

**What is left.** One heir in 65,535 is alike to a holder from before level 9, to one that a restore has lost, or to one that came at least 8,000 tenures earlier; in a small tenant, 65,000.
With more holders than 57,323, an old one can still hide later ones.

**Two fixes that failed.** Both are in `experiments/tenure-alone.patch`, with the tests that they fail.

| Tried | Gain | Loss |
| --- | --- | --- |
| Make the identity of the tenure alone | No two holders of one round are alike, and the heir gets no answer | A restore gives tenures out again. The first heir after it had the tenure of the first holder that was lost with it, so there a chance of one in 65,535 becomes the rule |
| Take any tenant into a new round, if its holders fit | 35,519 holders stay in order | With 65,018 holders, 2,000 new ones rewrote 260,072 ports. Each time, peers forget the flows of all that tenant's pairs |

| Rejected, by reasoning alone | Why |
| --- | --- |
| Skip a tenure whose identity a present holder has | The forerunner has been deleted by then |
| Store the last holder of each pair | An answer may belong to any earlier one, and ranges overlap. The store would grow with each range that was ever used |
| Store the identities that a tenant has used in this round, and skip them | It takes up to 8 KB for a tenant and a new section of the image, and rounds end a third sooner. It would work within a round |

No fix can be whole with 16 bits: a flow has no greatest age, and one of 65,536 holders must repeat an identity.

**Test.** `PairHeirsTest.anHeirGetsNoAnswersHoweverManyPortsCameBeforeIt` and `TenureRoundsTest.aTenantWithOverHalfARoundOfHoldersIsTakenIntoTheNextToo` failed before, and pass. `TenureRoundsTest.soIsATenantWithNearlyAWholeRound` is expected to fail.
