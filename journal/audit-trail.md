# Who changed what: a trail beside the log

"Who changed this port yesterday" had no answer. The log is cut every few seconds, the history of groups is 128 MiB of memory, and
neither said who had sent a change.

The log already held all that is needed: each entry has the leader's time, and each change the hash of its token. So no format changed.
The state machine only passes on each change's `Access`, which now has a role and a name.

| Where to keep it | For | Against |
| --- | --- | --- |
| `updated_by` and `updated_at` on each resource | one read; in every backup | only the last writer, nothing for a deleted port, and bytes in every record |
| A ring in the replicated state | the same on every member | a day at 2,000 changes a second is 173 million records, in every snapshot |
| Lines in the controller's log | no code | no search, no stated retention, and formatting on the apply thread |
| **Each member copies its history to files, on its own thread** | nothing on the path of a change; bounded by disk | members differ, and a backup lacks it |

The files are synced before each snapshot, and the log replays the rest, so a crash loses nothing. A member that loads another's
snapshot never sees the groups in between. It records that gap, and `tern audit` merges all members and warns only of a time that none
covers. Fetching the missing blocks from a peer would close the gaps, at the cost of a second protocol. So when all members have
been replaced, the older trail is gone unless somebody copied the folder.

A block holds about a second of changes, deflated, behind a Bloom filter of the owners and resources in it. One run of the usual load
(78,000 changes, 200 switches, on eight busy cores) gave:

| | |
| --- | --- |
| disk | 32 bytes a change, so 16 GiB is three days at 2,000 a second |
| the trail's thread | 0.38 s of the controller's 75 s of CPU |
| a search that the filters answer, with HTTP | 19 to 43 ms |
| one that must inflate everything | 106 to 210 ms |

A search of a whole day at that rate was not timed. Each request reads a bounded amount, and says where to go on.

## A token that a retry gets again

A retried request left a second token, since only a hash is saved and the first secret could not be told again.

- Letting the retry *replace* the first token fails with a client that sends to two controllers at once: it may keep the loser's answer.
- Deriving the secret from the requester's token and the idempotency key alone brings a revoked token back when the key is used again.
- **Chosen:** an HMAC of a random salt, keyed by those two. The log keeps the first salt with the token, and both end together.

## Second events

A dead hypervisor held each of its tenants' events for 60 s, and then the follower never heard of the install. The feed now says
`installed: false` after 2 s, and again when it is installed. The cursor must remember what is owed, and stay short for days.
It lists the latest 200, and folds older ones into one run whose changes are all told again. That can repeat an event, and never loses one.

## Clocks

Nothing expires by age until a controller has run for a day, or by a leap of its clock until that has lasted a day.
The `gaps` of `GET /v1/audit` are widened by any span over which the leaders' clocks went back.
