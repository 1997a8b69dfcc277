# Nothing showed that the writers of shared register bits are harmless

Status: fixed

**Found by** the review of 0.6.0's known bugs.

**How it showed.** It did not. `RegisterLifetimesTest` lists tables that may write over a value before it is read, going by the calls between tables alone.

**Cause.** That walk knows nothing of matches.

**Fix.** No rule needed to change. Each reader that has such a writer was followed back by hand:

| Value | Reader | Why it is intact |
| --- | --- | --- |
| `REMOTE_GROUP` | `ALLOW` | Each call of `ALLOW` sets it in the action before |
| | `PARTNER` | Inbound, `FILTER` clears and loads it. Outbound, the filter comes before any measuring, except for the agent's errors, which are `UNTRACKED` |
| `MEASURED_IN` | `FILTER` | It is read only while `MEASURED` is set. The one look-up between `SIZED` and `FILTER` is a balancer's hairpin, and `ONWARD` then clears that flag |
| `SERVICE_PORT` | `ALLOW`, `DIGITS`, `NOTE` | Each way into `GROUPS` loads it, but for three. Associations and errors with no note meet only rules with no ports. A datagram that is tried as a reply has it loaded by each group that names an ingress port of UDP |
| | `PING`, and the balancers' tables | `GATEWAY`, `READ_FLOW`, `ARRIVE`, `STAY`, `CONNECTION` or the agent loads it, and nothing routes or measures before `ONWARD` |
| `MTU` | `REWRITE` | `HOP` loads it just before. A look-up skips that, and meets a rule of `REWRITE` that does not read it |
| `ERROR_FOR` | `ROLE` | It is read only under the question `ERROR`. Such a packet passes no sender's groups, and `ROLE` comes before the receiver's |
| `LABEL_MARK` | `DHCP`, `OUTSIDE`, `PREFIXES`, `ENTRANCE` | What enters meets them before any comparison, or has the mark on the stack. For what leaves, `TRANSLATED` sets it just before it measures |
| `LEFT` | `ALLOW` | Only rules for IPv6 read it, and `GROUP` loads it as it sets their bit. Other look-ups clear `GROUP` first, or come before the port's turn clears `ALLOWED` |

This is an argument, and no proof. A second reader followed `REMOTE_GROUP`, `MEASURED_IN` and `SERVICE_PORT`, and agreed. `TALLIES` is missing here and in the test, though `ALLOW` reads it for port ranges. Spot checks found no wrong path for it.

A walk that also followed eleven bits of flags was tried. It still listed writers, and took about ten times as long, so it was dropped.

**Test.** `RegisterLifetimesTest` fails on a writer that is not listed. `GatewayTest.aRuleForThePortThatEqualsTheMtuAllowsNoOther` tries the one value that does reach the groups unloaded.
