# After the restore of a busy 0.4.0 backup, no outside address can be given back before the adoption

Status: fixed

**Found by** the tester of [the fix for a retired gateway](retired-gateway-escapes-the-upgrade.md), which caused it.

**How it showed** A port was deleted just before the backup. In step 5 of the restore, a file that named an outside address was refused whole with a 503, which blamed a switch that was down at the upgrade.

**Cause** The restored cluster rises to level 6 before the adoption. `holdAddressesOfFormerGateways` then marks each switch with an unconfirmed seat, and an unadopted one cannot confirm.

**Fix** At level 7 the marks of [switches that had only lost a port](dead-hypervisor-stops-outside-addresses.md) go. What is left counts as a lost history's, so an operator may name an address.

**Test** `HeldRangesTest.anOperatorGivesAnAddressBackAfterTheRestoreOfABusyOlderBackup`.
