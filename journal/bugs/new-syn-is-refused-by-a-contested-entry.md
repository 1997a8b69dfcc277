# A new SYN can be refused by the contested entry of an older connection

Status: fixed

**Found by** the packet model with floods, in round 62 of seed 0. Both ports were ordinary ones, on one switch.

**How it showed.** The switch forgot a TCP connection, and the unfiltered client sent one more segment. Its next SYN, from the same port number, was lost.
It happens with no flood, on rules that know of none, and also between two switches.

**Cause.** By reading: the segment left a contested entry at the server, of which only one side had spoken. The tracker took the SYN as valid for it, so it was not judged by its headers.
`Guesses` then refuses an opener's claim on a contested entry.

**Fix.** A SYN whose sender vouches for it is judged as a first packet, and replaces a contested entry if it is allowed.

**Test.** `OpenersTest.aClientCallsAgainFromThePortNumberOfAForgottenConnection`.
