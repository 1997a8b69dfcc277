# On the kernel datapath, a TCP connection stalls when its port becomes filtered, if its handshake ended in fragments

Status: open

**Found by** the packet model.

**How it showed.** An unfiltered port sent the third segment of its handshake with data and in fragments, which TCP stacks avoid. The port was then made filtered, with rules that allowed the connection. The next segment was dropped.

**Cause.** An unfiltered port's fragments are not tracked, unless the other end is a filtered port. The kernel's tracker so misses a part of the sequence.
It was thought that any segment in fragments does this. But the datapath stops checking the window once a connection is established, and a test shows that later ones do no harm.

**Fix.** None was built. To track those fragments would put an unfiltered port under the tracker's limits on fragments. To turn off the check of sequence numbers would weaken every zone of the host.

**Test.** On the kernel, `OddPacketTest.tcpWhoseHandshakeEndedInUntrackedFragmentsGoesOnOnceItsPortIsFiltered` is expected to fail, and the packet model lets such a packet be lost. `tcpThatHadUntrackedFragmentsGoesOnOnceItsPortIsFiltered` passes.
