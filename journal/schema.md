# Declaring each kind once

A trial floating IP touched 26 files, and the compiler named only 13 of them. One port field touched 12.
Several numbers would also have run out or shifted without a word:

| Trap | Now |
| --- | --- |
| Kinds, verbs, directions and protocols were stored by their place in an enum | each has an id, and two alike stop the program |
| A field's id was its place in a file, so a sixth quota shifted `quota` and all after it | explicit ids; a quota's follows from its kind's |
| All kinds shared 63 field ids, and 36 were taken | each kind and nested object has 63 of its own |
| `NameTable` had three bits for the kind | six, from `Kind.IDS` |
| A snapshot's sort packed kind, key and place into a word, which a ninth kind overflows | an indirect sort |
| A snapshot held exactly six key spaces | later ones follow by id, from their feature level on |
| Where keys start was drawn from a kind's place | from its id |
| The level was checked only for a resource's own fields | also for kinds, nested fields, quotas and words |
| A clash named the holder, who could be another tenant once a claim spans tenants | a tenant is not told |

## Options

**A schema library** such as Protocol Buffers, Avro or FlatBuffers. These were weighed, and not built. None can
describe the released bytes. Those must stay readable, and must even be written: the chain hashes records, a
retry is recognised by the hash of its bytes, and 0.2.0 reads them during an upgrade. So a library would be a
second codec beside the first, for good. Protocol Buffers also does not promise the same bytes from two builds,
which the chain needs. And bytes were the small part of the 26 files: a library knows nothing of references,
claims, quotas, levels or error messages.

**Reflection or an annotation processor over the records** would save the `writeFields` and `build` methods.
But three of the seven kinds save something other than what the API shows, so each would need a way round it.

**Plain declarations in Java** were chosen. A field is declared with its id, its type and a function that gets
it from the record. Parsing, the log's bytes, views, reference indexes, access, columns, the types in YAML files
and the OpenAPI document follow. What stays by hand is the record's own bytes and `build`. The constructor makes
the compiler insist on `build`, and `SchemaTest` sends a record with every component set through its bytes.

The OpenAPI document is completed when a controller starts, so there is no generated file to forget. Its paths
came out as the hand-written ones, apart from the typed patches. A client made by openapi-typescript 7.13
type-checked a put of every kind, a patch and a delete, and rejected a wrong type and a missing field.

## The trial

`experiments/schema/floating-ip.patch` adds a kind with the stored id 39, and a port field. It ran on a local
cluster through `tern apply`, `get`, `quota` and `delete`.

| | Files | Who names one that is missing |
| --- | --- | --- |
| the kind | 2 new: the record and its schema. One line each in `Kind`, `Resource` and `Schema` | the compiler |
| its rules and their price | one arm each in `Pipeline`, `RuleEstimate` and `Bill` | the compiler; lint for `Bill` |
| the port field | `Port` and `PortSchema`, and a sample port in `RuleCensus` | the compiler; `SchemaTest` for its bytes |
| both | a new `FeatureLevel`, and a new stored fixture | `SchemaTest`, `StoredFormatTest` |

The aim was about three files for a kind. It is five, of which three take one line. The trial makes no rules,
and has no fixture.

## The same results

`experiments/schema/same` applies a random log with two builds, first below feature level 3 and then at it. It
compares the commands' bytes, answers, refusals, records and snapshots. Against `930e6e7`, five logs of about
100,000 commands were the same, half of them refused. The last of them ran with all the changes below.

## The apply thread

`experiments/views/run` times builds in turns, in one process, on the workload of `ConfigBenchmark`. The machine
was shared, at load averages of 50 to 130, so compare only within a column. Times are µs for a small change.

| Build | run 1 | run 2 | run 3 | run 4 | run 5 |
| --- | --- | --- | --- | --- | --- |
| before, `930e6e7` | 12.6 | 11.9 | 12.2 | 13.5 | 13.8 |
| without `Lookahead`, `66e741f` | 14.5 | | | | |
| and with schemas, `7175a2f` | 14.4 | | | | |
| and each table of claims in one array | 13.1 | 13.3 | 13.3 | 15.0 | 14.3 |
| that, and reading a resource's claims ahead (dropped) | | 13.3 | 13.2 | | |
| **one array, and resting numbers in two generations** | | | | **13.0** | **12.6** |

A change of 10,000 new ports took 49 to 51 ms in every build of runs 2 and 3, and 57 to 68 ms in runs 4 and 5, where
the last build took 66 and 67, and the first 68 and 57. Three earlier runs at higher loads were worse for the builds
in between: 16.0 against 12.3 with schemas, and 14.9 against 13.7 and 15.7 against 12.1 with one array.

The wrong guess was that a function call for each field would cost. It did not show. What cost was the loss of
`Lookahead`, and it was won back by missing the cache less: a table of claims was an object and two arrays, and
each released port number and seat was later searched for again, only to be removed.

## Not done

`config/` is still one package. The schemas, drafts and store use each other's insides, so a split would have
made most of that public. `package-info.java` lists the jobs instead.

## Effects are declared too

By 0.5.0, `Drafts`, `SubnetMove`, `Transaction`, `OutsideAddressAllocator` and two classes of the commands each knew the floating IP by name, and the compiler pointed to none of them.
`Revocations.takesAway` [missed most ways to take access away](bugs/strangers-get-revocation-refused.md).

Now `KindFields` gives out no field until it has declared its `Dependants`, its `Allocation` and its `Loss`, and a schema's constructor asks the same of the kind.
Optional builder methods would have been shorter, but a forgotten one compiles. Hooks on the kind alone would have let a new field pass unjudged.

The first plan had one sort of dependant. That changed what level 6 counts: a port's floating IP is reached without counting towards a change's size, and a switch's `ovsdb` reaches its ports only when first set.
So there are several sorts. `OlderRevocations` keeps the old list for the replay of old logs.
