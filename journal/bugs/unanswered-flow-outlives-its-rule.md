# A flow that had no answer before a migration outlived its revocation

Status: fixed

**Found by** the review of 0.5.0's promises.

**How it showed.** An outside host sent UDP to a floating IP. The guest, which may send anything, migrated and then answered for the first time. Its ingress rule was revoked,
and 10 of 10 datagrams still arrived. The same held for GRE, after a restart of Open vSwitch, between two guests that allow both directions, and in mirror image after a failover.
A second case needed no silence: a server that had migrated went on sending fragments after its ingress rule was revoked, if its client let them in.

**Cause.** An end learns who opened a flow from what it receives. TCP's SYN-ACK always tells the opener's end, but a flow that is never answered leaves that end with a guess.
The receiver's new switch then guessed too, and each held itself for the opener. Fragments always claimed to open their flow, so the client's switch could not tell that the server had lost its rule.

**Fix.** Three parts, none with another visit to the tracker.

- A gateway that saw the outside speak first takes a guest's packet that could be an answer for one, and marks the flow.
- A port that has only sent, and hears from an end that does not know either, marks the flow as contested. It then needs the rules for both parts, so revoking either stops it.
- A first fragment says whether it could be a reply too.

**Options that lost,** by reasoning alone.

| idea | why not |
| --- | --- |
| The end with the older entry becomes the opener | The other end's first packet may be lost, as a user-space tunnel's first is. The wrong end is then sure, and the leak is back. If the packets cross, both are sure and the flow dies |
| The receiver's switch sends a receipt for each new flow | It is exact, but costs every UDP flow another packet through the tunnel, and has no claim to travel under. A reply made by rules would read the client's port, which costs a cache miss for each |
| The gateway trusts its tracker's direction alone | A guest could no longer open a flow to a host that keeps sending to its closed port, as two peers behind filters do |

**Cost.** Revoking a rule of the other direction also stops a contested flow, until both ends have been silent for the tracker's timeout.

**What is left.** [Where neither end knows](revocation-goes-by-a-guess.md).

**Test.** `OpenersTest`. Its cases of unanswered flows and of fragments fail without the fix. Two more guard what must keep working.
