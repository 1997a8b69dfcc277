# The OpenFlow codec

## Problem

A rule is needed in three forms. The compiler, the checker and `tern trace` want fields and actions. A chassis controller copies
the same rule into up to a thousand bundles, and compares whole tables with what a switch dumps. The log and the API want text.
No Java library had both the `ct` and the `conjunction` actions.

## Options

None of these was timed.

| Representation | Result |
| --- | --- |
| Objects, encoded for each bundle | The encoding is repeated for every switch in the span. |
| Bytes only, decoded on demand | The checker would encode and decode each rule just to spell it. |
| Both: `Rule` and `EncodedRule` | Each user holds the one it needs. A bundle entry is eight 64-bit writes and one copy. |

For reading a table back:

| Comparison | Result |
| --- | --- |
| The dump's bytes as they come | Never equal. Open vSwitch has its own field order, and in OpenFlow 1.5 reports pairs of registers as 64-bit ones. |
| A digest in each rule's cookie | `mod-flows` changes a rule's actions and keeps its cookie, so the audit would miss it. |
| Decode and encode again | Equal bytes for equal rules. A match or an action list that does not decode is kept raw, so the rule differs from all of ours and can still be deleted. |

## Choice

Both forms, and dumps are encoded again. The decoder refuses every option that `Action` cannot express, because dropping one
would let an edited rule pass for ours.

The text is our own fixed spelling of `ovs-ofctl` syntax, not a copy of what `dump-flows` prints. That output has shorthands
(`tcp`, `tp_dst`) and long field names (`NXM_NX_REG1[]`) that both Java and C would have had to imitate. `CodecTest` has
`ovs-ofctl` parse 3,000 random rules, and reads each back from Open vSwitch as the rule meant.

## What failed

The first run of those random rules against Open vSwitch 3.1 found two wrong guesses:

- `set_field` on `in_port` is refused (error 2/15), although the field is writable by `move`. The simulated switch had accepted it.
  Now the codec and the simulated switch refuse it.
- A match on `ct_tp_src` or `ct_tp_dst` is left out of a dump unless `ct_nw_proto` is matched too. Such a rule reads back as
  another, and a strict deletion by its dumped key misses it. Tern's rules only copy from those fields. One added by hand cannot be
  removed by the audit.
