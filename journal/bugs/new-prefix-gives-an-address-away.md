# A new `cidr6` could give a port's chosen address to another port

Status: fixed

**Found by** the tester of the core.

**How it showed.** One change gave a subnet a new prefix and moved in a port whose address also ended in `::10`. The newcomer got `::10`, and the port that had it got another, with a 200.

**Cause.** A port that followed its subnet's prefix had no better claim than one from elsewhere, and the change's own ports came first.

**Fix.** From level 8, a port that stays in its subnet claims its low half first. A newcomer gets another address, or a 409 if it names that one, as in IPv4.

**Test.** `DualStackTest.aNewPrefixGivesNoResidentsAddressToANewcomer`, at levels 7 and 8.
