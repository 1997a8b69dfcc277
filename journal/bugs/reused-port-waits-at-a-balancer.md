# A client outside that called a member directly and then through its balancer, from one port, could wait a minute

Status: fixed

**Found by** the review of 0.6.0's known bugs.

**How it showed.** See [balancers](../balancers.md).

**Cause.** The member holds the first connection in `TIME_WAIT`, and answers the SYN with its old ACK. That spoils the gateway's new entry, which then called the client's reset invalid, and the member's SYN-ACK too.

**Fix.** A gateway hands such a reset on to the port, whose groups judge it by its headers. A vouched SYN-ACK that does not fit ends the gateway's entry, as it does the member's.
At first a stalled member's late SYN-ACK ended another member's entry too, which an older test found. A pinned entry now stays.
The first test demanded the same source port afterwards, but Open vSwitch 3.1 gives the next entry another.

**Cost.** The member's switch and the gateway each spend one SYN-ACK, so the connection opens with the third SYN after the reset.

**Test.** `BalancerTest.aClientOutsideResetsWhatItsMemberHasLeftOfAnEarlierConnection`, which fails without the fix.
