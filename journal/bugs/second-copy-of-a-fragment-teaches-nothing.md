# Between two tenants' IPv6 prefixes, a new gateway learnt no opener from fragments

Status: fixed

**Found by** the packet model's seed 11302, in round 64.

**How it showed.** Guests of two tenants had a connection between their public prefixes, through one gateway, which moved. The server spoke first, and the client then sent only fragments.
When the client's switch had forgotten the connection too, the server's segments were lost. The gateway's entry had the client's label, and no mark of an opener.

**Cause.** The gateway makes each note by committing a copy of the packet. These fragments needed two: whose entry it is, and that the guest is the opener. The user-space tracker takes a fragment's second copy for a duplicate, so only the first note was made. That is read from the rules and the entry.
A packet from the outside writes the label itself, and another guest's reply does not. So it took two guests, and IPv6, since a translation's own commit writes the label.

**Fix.** One more rule makes both notes with one copy.

**Test.** `Ipv6Test.aGatewayThatHasForgottenLearnsFromFragmentsWhichTenantsGuestIsTheOpener`, which fails without the fix.
