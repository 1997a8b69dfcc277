# The limit of a tenant's rules on a switch left out that switch's own, and another limit stopped migrations

Status: fixed

**Found by** the tester of stress, in the code.

**How it showed.** Load balancers put far more than 400,000 rules on their members' switch, and were accepted. And a tenant near its 1,500,000 distinct rules had a member's live migration refused with 413.

**Cause.** The first limit counted only the rules that every switch gets. The second counted a migrating port's rules for both its seats.

**Fix.** From feature level 8 the estimate has each switch's own rules, and both limits count a migrating port once. A change is refused if it adds to a switch that is then above the limit.
So a tenant that is above it already can be edited and shrunk. A change that only moves ports passes, so that any switch can be drained.

**Cost.** One more write to a table for each bound port or member that a change writes. A tenant that has come near the limit has its switches searched at each change.

**Limit.** An operator's moves can take a switch above the limit. Its tenant then cannot bind or enable a port, as at any limit. The limits on all switches together still count both ends of a migration.

**Test.** `RulesOnASwitchTest`. All three fail without the fix.
