# One large ping ends a gateway's agent

Status: fixed

**Found by** a tester of packets, on the kernel datapath. Release 0.7.0 has it too.

**How it showed.** `ping -s 65400`, from a guest or from outside to a floating IP, ended the agent with "malformed OpenFlow". In user space a guest did the same, if its device had an MTU of 65,500.

**Cause.** The kernel's tracker joins the fragments, and a rule hands the datagram to the agent. With the registers, that message is longer than 65,535 bytes. Open vSwitch sends all of it under the low 16 bits of its length, so the agent took the ping's own bytes for the next messages.

**Fix.** The frame is the message's first property, and has a length of its own. If the header states less than that, 65,536 is missing. So `Reply.length` finds the true end, and the packet is answered as any other. That needs nothing of the rules, so a new agent is safe under those of any release.
A message that still cannot be read ends only its connection. The packets that wait for a neighbour are now bounded in bytes: 24 KiB for each, and 30 MiB in all, where 1.3 GB could wait.
The hand-over's connection had the same id as the one that hears silent taps, so a guest's frames were parsed as another agent's. `PacketListener` now lists the ids.

**Test.** `LargeFramesTest`, on both datapaths, `SwitchLinkTest.aFrameOfAnyLengthIsReadWhole` and `WaitingPacketsTest`.

**Wrong guesses.** The suggested fix was a `max_len` on each controller action. Open vSwitch ignores that for messages with notes: `ofputil_encode_packet_in_private` passes the packet's whole length.
A `check_pkt_larger` before each question would work, but only under new rules, and it doubles the translation of what follows. To dial again at each such frame would let one ping a second silence the agent.
