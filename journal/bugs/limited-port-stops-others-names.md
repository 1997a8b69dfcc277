# One port's limit stops other tenants' DNS

Status: fixed

**Found by** the tester who followed public reports.

**How it showed.** A limited guest downloaded and asked for names. Another tenant's queries got no answer for 4 to 8 s at a time.

**Cause.** All answers left by one socket, and those in the port's queue counted against its buffer.

**Fix.** `DatagramSender` gives each answer a socket of its own. The port's queue still holds 1,000 packets, however long they take.

**Cost.** A socket for each answer by UDP.

**Test.** `DatagramSenderTest`. The stall itself needs the kernel datapath.
