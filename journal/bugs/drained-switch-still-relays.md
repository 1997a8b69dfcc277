# `tern drain` called a switch empty that still relayed for a migrated port

Status: fixed

**Found by** a tester, as a lead.

**How it showed** Soon after a live migration, or while another switch lagged, `drain --wait` said "It has no ports" and exited with 0. `tern delete switch` then got a 409 for the port's `migrated_from`.

**Cause** The command looked only at `switch` and `migrating_to`.

**Fix** Lists of ports take `migrated_from`, which also matches `earlier_sources`. `drain` waits until there are none, for at most `--timeout`, and otherwise names them and exits with 1.
It does not clear the field, since late senders still need the relay.

**Test** `ProceduresTest.aSwitchIsDrainedOnlyOnceItRelaysForNoPort`, which fails without the fix, and `TrueAnswersTest` for the filter.
