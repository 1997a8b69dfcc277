# The release archive lacked the `./tern` of its own README

Status: fixed

**Found by** following the README in the unpacked archive. Every command said `./tern: not found`, and so did `examples/first-guest.sh`.

**Cause.** The archive had only `bin/tern`, and its test called that.

**Fix.** `tools/release` adds `tern` as a link to it.

**Test.** `tools/release-test` runs the demo as the README spells it.
