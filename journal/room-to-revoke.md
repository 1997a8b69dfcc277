# Revoking when there is no room for the answer

## The problem

A retry must get the first answer, so every member keeps each keyed answer for ten minutes. That room [has a bound](bugs/revocations-fill-heap-with-answers.md), most of it shared.
[Strangers could fill it](bugs/strangers-get-revocation-refused.md), and [so could a tenant itself](bugs/long-revocation-waits-for-room.md): removing one rule answers with the other 999.

## Options

| Option | Verdict |
| --- | --- |
| a reserve for each tenant, alone | one answer can have megabytes, and there may be a million tenants. No reserve holds every revocation |
| answer every edit with its difference | changes the answer that all clients get today, and a `put` can be as long |
| leave out only the long lists | a client would read a group without `rules` as empty, and might write that back |
| keep a short answer, and give the long one first | a retry would get another answer |
| **give and keep an answer without `resources`, only where there was a 429** | about 40 bytes, whatever the change |

The last was built, with a small reserve beside it: 1/16,384 of the room for each tenant, and ordinary answers of up to 96 bytes always. So strangers can refuse only a long answer to a change that takes nothing away.

An abridged answer counts in full against its caller's own room. So whether a revocation passes never depends on what others sent. Past twice its own room, a tenant keeps the limit that 0.5.0 had for long answers to several resources,
and may send those one at a time. Memory would not need that limit. It stays so that a tenant which floods is told, before all its answers come without resources.

Operators are judged by their own share too. Before, the tenants' revocations could fill the operators' half.

One loss among a change's resources is enough. Requiring it of all would refuse a quarantine, which makes a closed group and moves a port into it.
