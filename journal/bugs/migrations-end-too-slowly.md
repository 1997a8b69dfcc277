# The cluster ended at most 200 live migrations a second

Status: fixed

**Found by** `tern bench --guests --duration 15s` at full size, at `a23d1c54`, which still failed the checker after [its load had learnt to wait](guests-benchmark-ends-its-record-early.md).

**How it showed.** That load begins about 500 migrations a second. A minute after it, the last recorded group was still clearing `migrated_from`, and 94 switches went past the record. Every change of the load was installed within 0.15 s.

**Cause.** `FinishedMigrations` looked at 100 ports each half second, and each port needed two looks. Until its turn came, a port's former switch kept its rules and relayed for it.

**Fix.** A full review in which some port has got further is followed by the next at once. Each port that is due has its own half second of grace, and is passed over meanwhile.

**Not chosen.** To go again after any full review. The pause between two reviews was also the grace for packets in flight, and 100 ports that wait for a dead switch would have made it spin.

**Test.** `DutiesTest.thousandsOfMigrationsEndTogetherButNoneAtOnce`.
