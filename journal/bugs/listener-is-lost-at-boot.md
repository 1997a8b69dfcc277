# A hypervisor whose address came after Open vSwitch stayed empty

Status: fixed

**Found by** a search through the faults that other operators report.

**How it showed.** A gateway with `--listen` passed nothing 60 s after it had its address. Any edit of the database brought it back.

**Cause.** Open vSwitch tries a listener again only when it next reads its settings. The same holds for a port that was taken, and for the tunnel. Late keys stop no listener, and [are taken up as renewed ones](read-only-certificate-raises-an-alarm.md).

**Fix.** The agent binds a socket to the listener's address. That succeeds just when the address is there and nothing listens, and then it edits a setting, at most every 2 s. It does the same while the tunnel has failed.
Listing the host's sockets would cost more, and would not tell whether a try can succeed.

**Test.** `UpkeepTest.aListenerThatCouldNotStartIsOpenedOnceItCan`, which fails without the fix. A failed tunnel has no test.
