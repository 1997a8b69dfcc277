# A revoked SCTP association went on after a migration and a later failover

Status: fixed

**Found by** an independent trial of 0.6.0's rules, in [the agent's memory of associations](../associations.md). It was never released.

**How it showed.** An outside host sent SCTP or UDP-Lite to a floating IP. The guest, which may send anything, migrated and then answered for the first time. Later its tenant moved to another gateway,
and the guest sent first. Its ingress rule was revoked, and the host's packets still arrived. UDP on the same path was stopped.

**Cause.** Both ends held the association for [contested](unanswered-flow-outlives-its-rule.md). The new gateway took the guest's packet for the first, and called the host's packets replies. The guest's end believed that, and became the opener.

**Fix.** A contested association stays so. The other end did not know the opener, so whatever it claims later it has from this end.

**What is left.** [Between two guests](revocation-goes-by-a-guess.md), the end that forgets a contested flow needs only one of its rules again.

**Test.** `AssociationsTest.anAssociationThatWasFirstAnsweredAfterAMigrationEndsWithItsRuleAfterAFailoverToo`, which fails without the fix.
