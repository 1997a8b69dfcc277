# On cores that other work fills, a change can take over 10 s

Status: open

**Found by** [the audit, and trials with impatient clients](../bound.md#the-audit-on-starved-cores).

**How it showed** Changes took up to 21 s when the controllers shared a few cores with clients and other work. Beside [impatient clients](../bound.md#impatient-clients) on the same cores, a patient one waited up to 17.5 s.

**Cause** Admission goes by the speed of the last seconds, and the controllers then lose their cores. No other cause is known.

**Fix** None. Impatient clients on cores of their own did no harm.

**Test** None, since it shows only by the speed of the machine.
