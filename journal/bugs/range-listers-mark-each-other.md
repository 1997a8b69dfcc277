# Under Neutron, many ports with a range as a pair kept the driver busy for ever

Status: fixed

**Found by** the tester of clients and connectors.

**How it showed.** Each of 1,020 ports listed a range of its own subnet. The driver's queue of statuses reached 160,000 marks, and went on growing with no request. Another project's floating IP worked, but was still `DOWN` after 90 s.

**Cause.** New with [virtual IPs in a pair's range](virtual-ip-in-a-range-is-dark.md). Each port's change reached all such ports of its network, and each of them got a mark for its status. Past 1,000 keys, a pass also postponed some, and their marks reached all the others again.

**Fix.** A pass compares those ports at once, however many they are, and leaves no mark for them.

**Cost.** A pass on such a network still takes time in proportion to them.

**Test.** `test_pair_ranges`: `test_ports_that_only_list_a_range_get_no_marks_however_many_they_are`.
