# Under Neutron, a guest on a shared network could look up the names on its owner's other networks

Status: fixed

**Found by** a review of the promises.

**How it showed.** Another project's guest got the address of a port on a network that was not shared with it. The reverse look-up worked alike.

**Cause.** Neutron keeps names for each network, and Tern for each tenant. All networks of one owner are one tenant.

**Fix.** A port has `network_names_only`, from level 9 on. It is one more byte in the note that says who asks, and only if it is set, so no other port's rules change.
The agent then adds the asker's network to the match of each look-up. The driver sets the field on each port whose project is not its network's.

| Other option | Why not |
| --- | --- |
| The same setting on every subnet | An owner's guests would lose the names on their other networks, which 0.7.0 gave them |
| The setting on shared networks' subnets | It must follow each change of sharing, and misses a port that an administrator makes for another project. A port's project never changes |
| A domain for each network | The names that Neutron reports would not resolve |
| Comparing the port's `project_id` with its tenant | Outside Neutron the two need not agree, and only an instance's port has one |

**Left.** Below level 9 Tern refuses the field. The driver then logs a warning and sends the port without it, so the leak lasts until the first comparison after the upgrade.
An agent of 0.7.0 ignores the byte.

**Test.** `test_services`: `test_a_visitor_sees_no_name_of_the_owners_other_networks`, and `test_a_visitor_gets_its_port_below_feature_level_9_and_the_field_after_it`.
`ServicesTest.aPortCanBeKeptToTheNamesOfItsOwnNetwork` has the reverse names and IPv6.
