# Certificates of former nodes, and their end

**Problem.** A removed input controller's certificate opened every port for ten years, the log's included,
where it could propose any change. Any switch's certificate passed for any other's. Nothing named an expiry,
and the authority ended on the same day as its first certificates.

| option for former nodes | verdict |
| --- | --- |
| A revocation list, written by `tern certs` | Must be copied by hand, so it is not a default. It would also reach a new member while the old one still leads |
| Revoked names in the log | Reaches the lower layers only through a new record, and still not the switches |
| **Rights follow membership** | No new state. Chosen |
| **Replace the authority in three steps** | The only thing that a switch obeys. Chosen as well |

Open vSwitch's `lib/stream-ssl.c` loads no revocation list and checks no name: whoever the authority has signed
for may drive a switch. So revoking inside the controllers can never be the whole answer, and we built the
cheapest form of it. An input controller's certificate is refused on every port but the log's. There, a peer may be
caught up by the leader, but has a say only if the cluster file lists it or it is a voter.

**What nearly broke.** "A voter in my own log" would lock out a new leader at a member that slept through the change,
and at a new member whose leader is the one being replaced. So peers tell each other their voters, and a peer
with a say vouches for them. A say, once given, lasts as long as the link, because a member that removes itself
must still learn that it has finished.

A review found one case left: the sleeper wakes when no peer that it knows is alive, and ignores the one member with
which it would be a majority. Nothing in a certificate tells a new member from a removed one. Availability is promised and
safety from a stolen key is not, so a member that has heard no majority for ten election timeouts gives any input
controller a say.

The same exchange carries each member's address. Input controllers pass those to the chassis layer, which cured a new
member that was ready but never answered `installed`.

**Renewal** signs the same keys and names again, the authority's too. Old and new files then verify each other in
any mix, so there is no order to get wrong. Reloading certificates in a running controller was left out:
a rolling restart already costs no outage.

## Renewing with no restart

Links outlast their certificates, so a cluster whose certificates have expired goes on installing. But a controller that was restarted with a new one could link to no other, and restarting nine in turn stopped installs for 45 s.
Restarting all at once would cost a cold start. So a controller now takes up a renewed certificate of its own name by itself, for new connections, and keeps those that are open.

With another key or signer, it does so only within 90 days of the old one's end. Otherwise a file that was signed for another machine of that name, or for a step of replacing the authority, would take effect before the operator meant it to.
Each `/status` says when its certificate ends, since a probe's connection may be older than the renewal.

## A restart after the expiry

A controller that restarts once the others' certificates have expired links to none of them until they are renewed.

| Option | Verdict |
| --- | --- |
| Accept an expired certificate of a peer | Then no certificate ever ends, and a stolen key works for good |
| Accept only the one that the peer had before the restart | The restarted node's own has expired too, and switches would still refuse it. It needs state at nodes that may have no folder |
| Let controllers renew themselves | They would need the authority's key |
| **Take up a renewal at any time, and have the status say not to restart** | Built. It narrows the case to certificates that were not renewed in 90 days of warnings |
