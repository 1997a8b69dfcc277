# The switch reads a guest's ping as OpenFlow from its agent

Status: fixed

**Found by** a tester of packets, on the kernel datapath.

**How it showed.** After `ping -s 65300 -p 41` to a machine that the gateway did not know yet, the switch logged `received OpenFlow version 0x41` for the agent's connection, and the agent found no more neighbours. By reading, a payload of real messages would have been obeyed.

**Cause.** The agent hands such a packet back with its registers, which take more room as actions than as fields. The message's length was written unchecked, and wrapped. It is [the same overflow](large-ping-ends-the-agent.md) in the other direction.

**Fix.** Every length passes `Messages.checked`, in the controllers too, and nothing of a longer message is written. A frame that no message can hold is lost.

**Test.** `LargeFramesTest`, `ResponderTest.whateverAFramesLengthOnlyWholeMessagesAreSent` and `MessagesTest`.
