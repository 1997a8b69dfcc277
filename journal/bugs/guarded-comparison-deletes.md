# A comparison that said it deleted nothing deleted a router and a group

Status: fixed

**Found by** the tester of the Neutron driver.

**How it showed.** After a restore of Neutron's database, with more than `max_strays` resources missing.

**Cause.** It marked the older resources. Their pass followed what Tern's copies named, and deleted those strays.

**Fix.** Such marks say that they spare. A pass deletes a stray only if it was refused before, or an ordinary mark stands for it. A group or router that a marked resource has dropped goes too, if Neutron still has it or has marked its deletion.
The first fix went by the marks that the pass had taken. A router that was detached just after those were read then stayed in Tern, so the marks are now read in the comparison's own snapshot.

**Test.** `test_operator`: `test_a_repair_deletes_nothing_unasked_and_misses_nothing_when_asked` and `test_a_repair_that_meets_a_newer_change_deletes_what_that_has_dropped`.
