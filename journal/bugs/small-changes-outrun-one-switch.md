# A stream of small changes can outrun one switch, with no 429

Status: open

**Found by** reasoning, when admission was written.

**How it showed.** In the model, 1,000 changes a second each write 100 rules to one switch that takes 25,000 a second.

**Cause.** The state machine counts a change against a switch only if it writes over 100 rules there. The common backlog leaves out single slow switches, so that they hold up no other tenant.

**Fix.** Not tried. It needs a count by switch for every change, at a new feature level, on the path of all changes. [Open vSwitch writes](../bound.md) about 1,000 such changes a second.

**Test.** `AdmissionTest.norCanChangesThatAreTooSmallToCount`, which is expected to fail.
