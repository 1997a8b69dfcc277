# The cluster ends at most 200 live migrations a second

Status: open

**Found by** `tern bench --guests --duration 15s` at full size, at `a23d1c54`, which still failed the checker after [its load had learnt to wait](guests-benchmark-ends-its-record-early.md).

**How it showed.** That load begins about 500 migrations a second. A minute after it, the last recorded group was still clearing `migrated_from`, and 94 switches went past the record. Every change of the load was installed within 0.15 s.

**Cause,** by reading. `FinishedMigrations` ends 100 each half second. Until its turn comes, a port's former switch keeps its rules and relays for it.

**Fix.** None was tried. A full review could be followed by the next at once.

**Test.** Only that benchmark shows it.
