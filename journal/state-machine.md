# The configuration state machine

## Checking a change against its end state

A change must be atomic, is judged only by its end state, and may cost only as much as it touches.

| option | why not |
| --- | --- |
| copy the tenant, edit it, validate it whole | work follows the tenant: one port in a tenant of 5,000 would check 5,000 |
| check each operation as it comes | two ports could not trade addresses, nor a port come before its subnet |
| persistent maps, dropping the new root on a refusal | a path copy in each of six indexes for every resource, and another library |
| **draft by name, take the old out, put the new in, undo on a refusal** | chosen; the only one built |

`Drafts` takes the operations in order without touching the store. `Transaction` then removes every
drafted resource and adds the new ones in the order of their kinds. Each addition is checked against
indexes that already lack everything that is leaving, which is what makes it a check of the end
state. The indexes follow from the resources alone, so undoing is the same two calls reversed, and a
dry run is a change that is always undone.

`ConfigBenchmark` (4,000 switches, 60,000 ports, keyed changes, on a machine busy with other work):

| | changes/s |
| --- | --- |
| names looked up in sorted maps | 49,000 to 56,000 |
| names looked up by hash, with the sorted maps kept for lists | 62,000 to 69,000 |

The runs were minutes apart under different outside load, so the gain is rough; the profile had put a
fifth of the time in `Store.find`. What is left is flat, and mostly cache misses. A change of 10,000
new ports holds the thread for about 140 ms and deleting a 5,000-port tenant for about 35 ms. Those
did not improve, and every other change waits behind them. Splitting one would break the single
order, so the limit of 20,000 operations is also the bound on that wait. The sorted maps went later, at
ten times the size: see [scale-out](scale-out.md).

## Remembering answers

Ten minutes of idempotency keys at 2,000 changes a second are 1.2 million answers, on every input
controller and in every snapshot. Both ways were built and measured with one port in each answer
(`experiments/answers-as-objects`, ZGC, compact headers):

| | heap | capturing them for a snapshot |
| --- | --- | --- |
| a `LinkedHashMap` from key to answer objects | 840 MB | 50 ms |
| **pages of bytes** | 98 MB | 0.1 to 0.3 ms |

Two things make the pages small. A retry brings its operations again, so an answer is stored as its
difference from them: mostly the address, MAC and port number that were allocated. And the key is
stored as 128 bits of SHA-256 over caller and key. An entry is about 50 bytes, half of it hashes. Full
pages never change, so a snapshot shares them. The index is 1,024 small tables, since one large table
would stop the thread whenever it doubled.

The cost: answers are still 61 of a snapshot's 66 MB, and loading it took 0.7 to 1 s.

Expiry follows the leader's clock in the log, but one entry moves it by 10 s at most. Otherwise a
leader whose clock is a day ahead would expire every key at once, and retries would apply twice.

## Bounding what a change compiles to

The first estimate capped only a tenant's total, at 50 million rules. That was wrong for security
groups. A rule shared by a tenant's switches is one record downstream, but a group's rule is one
record for each switch, so two groups of 1,000 port ranges on 1,000 switches were accepted and would
have been about 6 GB in both logical replicas. They now have their own caps, for a tenant and for a
change. The logical controller's property test asserts that real output stays within the estimate.

## Reading files

`tern apply` reads JSON with the YAML parser, which gives one path with line numbers. The guess that
JSON is a subset of YAML failed on files indented with more than one tab, so tabs become spaces in a
file that starts with a bracket. Scalars are typed by their field, because YAML would read
`datapath_id: 0000000000000010` as a number.
