# Under Neutron, a visitor could stop a project from adding to its own address group

Status: fixed

**Found by** a tester of the Neutron driver, in 0.8.0.

**Cause.** An addition was refused if any security group that names the address group would pass 1,000 rules, whoever owned that.

**Fix.** Only the owner's groups are judged. Another project's keeps 1,000 of its rules, and its ports' networks are in `ERROR`.

**Test.** `test_copies.test_a_visitors_large_group_does_not_stop_the_owner_of_an_address_group`.
