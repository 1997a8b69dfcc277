# Do what the user wrote, or say why not

Four faults had one shape: something left out was taken for a wish.

## A blank is not "any"

`remote_cidr:` with nothing after it is YAML's null, which meant "left out", which means everyone. The fix is in the one place that
reads files, for every field: a blank is refused, and so is `null` inside a list, since `jq` and JSON templates write that for an unset
variable. Only lists and notes may be blank, since empty ones allow less. The API still takes `null` in a rule, as generated clients send it.

The first guess was to refuse blanks in rules alone. But a blank quota lifts the quota, a blank `switch` unbinds, and a blank
`if_revision` makes a write unconditional.

## A put keeps the switch

A tenant's export has no `switch`, so an operator who applied it unbound every port.

| Option | Against |
| --- | --- |
| Warn | the guests are still cut off |
| The CLI reads the ports first, and fills `switch` in | races with a migration, and a repeated idempotency key no longer matches |
| Keep it only if the put has a `revision` | a hand-written file, or a reconciler beside a compute service, still unbinds |
| **A put keeps it, as it does `ofport` and `iface_id`** | a program that unbound by leaving it out must write `null` |

## Running guests

Which ports a change cuts off is known only by trying it, as with a cascade or a subnet's move. The input controller tries it on a
frozen copy and compares with `up`. A check inside the state machine would be atomic, but would make a refusal depend on `up`, wait
for a feature level, and cost every change. The trial leaves a window of one commit, in which a port that comes up or is bound is missed.

The CLI asks for that trial on every change. It goes ahead with a warning if the user deleted, patched or disabled that very port by name:
a script that revokes a port must not start to fail, and leave the port open, for lack of `--force`.

`trace` keeps the verdict of the rules, and adds that a port is not up. On simulated switches no port is ever up, so a verdict of
`dropped` would have hidden what the rules do.

## Labels beside the resource

Labels, descriptions and locks are in a table of their own, not in the records. They never reach the lower layers, a new kind gets them
with no code, and a change without any pays a few tests of a bit.

## Generated clients

OpenAPI Generator ignores `const`, so every choice of a `oneOf` matched; a one-word `enum` works. It reads an integer without a
format into 32 bits. With `additionalProperties: false` its Java client throws on any member that a later release adds, so the served
document leaves answers open, and only the tests use the strict one. It reads a union of a list and a number, but throws when
printing it, so `pending_switches` is served without a type.
