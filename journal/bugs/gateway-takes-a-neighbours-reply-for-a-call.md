# A flow between two floating IPs that is first answered after a failover gets only that answer

Status: fixed

**Found by** an independent trial of 0.6.0's rules, in [the fix for unanswered flows](unanswered-flow-outlives-its-rule.md). Release 0.5.0 passes these packets.

**How it showed.** A guest sent UDP from its floating IP to another's, and the groups of both allowed both directions. Their gateway changed before the first answer. That answer arrived, and so did the next question.
Every later answer was dropped, with nothing revoked. A protocol without ports did the same. Flows that had been answered before, and those with one-way groups, went on.

**Cause.** From reading the rules: the answer makes the entry in the zone of the client's address. The client's switch still has only a guess, so its next packet claims either part.
`Translations.firstAnswers` then marks the flow as opened from outside, and `betweenGuests` drops a guest's reply on such a flow.

**Fix.** The entry's mark notes that a guest's reply has come in, and `firstAnswers` then leaves it alone. A base rule writes that from a copy of the packet:
a ninth rule for each floating IP would exceed the frozen estimate of eight.

**Test.** `OpenersTest.aFlowBetweenFloatingIpsThatIsFirstAnsweredAfterAFailoverGoesOn`, which fails without the fix. It also shows that either end's revocation still ends the flow.
