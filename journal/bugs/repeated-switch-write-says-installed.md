# A repeated write of a switch says installed, while other switches still lack the first one

Status: fixed

**Found by** the tester of the clients, as a form of [a rerun that said installed](rerun-says-installed.md).

**How it showed.** A switch's `tunnel_ip` is changed while another switch of one of its tenants is away, and the wait rightly times out. The same write again changes nothing, and is installed at once.

**Cause.** The first write reached the tenants on that switch. The second reaches only the switch, so nothing ties it to them.

**Fix.** From feature level 6, `SwitchMoves` remembers the switches whose last write reached their tenants, until all switches have confirmed it. Meanwhile an unchanged write of one reaches those tenants too, and so waits for a former datapath that still has their rules. A former datapath that had no tenant needed [a fix of its own](repeat-skips-former-datapath-with-no-port.md). The first fix took the tenants that were on the switch at the repeat, and a tester of it moved their ports off in between. Having every unchanged write do so was worked out and not built: any repeated `put` or `adopt` would then wait for every dead or unadopted switch of those tenants.

**Test.** `DutiesTest.aRepeatedWriteOfASwitchWaitsForTheSwitchesThatTheFirstOneDid` and `DeletedSwitchesTest.aRepeatedWriteReachesWhatTheFirstDidUntilAllSwitchesHaveConfirmedThat`. Both fail without the fix.

**Cost.** A section in the snapshot, with the tenants of each such switch.
