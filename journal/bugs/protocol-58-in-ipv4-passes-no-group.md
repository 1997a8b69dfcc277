# On the user-space datapath, IPv4 packets of protocol 58 may pass no group

Status: open

**Found by** the review of 0.6.0's known bugs.

**How it showed.** In one trial, a group that allows all let none through.

**Cause.** Most likely the tracker takes them for ICMPv6. See [open faults](../open-faults.md).

**Fix.** None was tried.

**Test.** `OddPacketTest.aGroupThatAllowsAllPassesIpv4WithTheNumberOfIcmpv6`, which is expected to fail.
