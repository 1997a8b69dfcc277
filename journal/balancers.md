# Load balancers in the rules

## The problem

A tenant needed three guests to balance one service, and its servers lost the clients' addresses. A balancer had to be plain rules, so that it is
part of a switch's prefix. It could not add a visit to the tracker, since one path already uses all six that user space allows. It had to survive
a switch that forgets its connections, as direct connections do. A prototype had shown that for TCP. UDP, fragments and ICMP errors were untried.

## Where the addresses change

| Place | For | Against |
| --- | --- | --- |
| NAT in the client's tracker | Translates fragments and errors by itself | Lost with that tracker, and no other end could vouch for it. Not built |
| NAT in the member's tracker | The same | A member that speaks first after its switch forgot makes an entry that the translation then collides with. Not built |
| On the member's switch, before its filter (the prototype) | The frame needs no tag | Fragments are not joined yet, also in the kernel, and only the first has the port that names the listener |
| **After the sender's filter, both ways** | Each tracker sees what its guest sees, so roles, claims, revocation and errors work unchanged. The kernel has joined the fragments by then | The other switch must be told. The source MAC carries that, as it carries a routed frame's network |

Rules cannot read a later fragment's ports, or write into an error's quote. Those packets visit the agent twice: it reads the flow, the rules
choose, and it rewrites. One visit would do if the agent chose, but it would then need the members, from the same prefix as the rules.

## The draw

The prototype compared groups and `multipath`'s own algorithms. With each, about 90% of flows went elsewhere on a build with SSE4.2.
Only the hash of the source MAC is the same everywhere, so the client is put there, and hashed to one of 64 slots until one is filled.

A switch's cache needs an entry for each value that is hashed, so only 8 bits of the client's port counted, and [now 6 do](cached-flows.md#the-third-step). The prototype had 6, with which one client
would leave a third of 64 members idle. The busiest member's share over the mean, median and worst of 200 sets of clients, computed with the switch's hash:

| Members | 1 client | 10 | 100 |
| --- | --- | --- | --- |
| 2 | 1.04, 1.18 | 1.01, 1.06 | 1.00, 1.02 |
| 10 | 1.29, 1.72 | 1.09, 1.23 | 1.03, 1.06 |
| 64 | 2.25, 3.75 | 1.38, 1.68 | 1.12, 1.18 |

## What a new connection costs

`experiments/balancers` has one client open 3,000 short TCP connections in turn, to ten members on another hypervisor: directly, and then through the balancer,
five times over. It ran on Open vSwitch 3.1 in user space, on four cores of a busy machine. Medians, and ranges:

| | Direct | Balanced |
| --- | --- | --- |
| Cache misses in all, at the client's switch | 100 (77 to 121) | 705 (636 to 876) |
| The same at the members' | 96 (87 to 115) | 109 (94 to 112) |
| µs of switch CPU for each connection, at the client's | 639 (529 to 701) | 751 (714 to 807) |
| The same at the members' | 826 (693 to 923) | 942 (917 to 1,020) |
| Connections of a member | 300 | 190 to 388 |

So a balanced connection cost about 16% more CPU. The run says nothing of latency, and its CPU includes some idle time: in every pass but the first,
some connections met the last pass's `TIME_WAIT`, as below, and had to send their SYN again. The kernel datapath was not measured.

## Wrong guesses

All of these passed the tests with real stacks. The packet model found them.

- A filtered TCP client got no pin. The rule that read the answer's slot matched its claim, which the filter withdraws before it looks the address up again.
  The test had let the client's switch forget first, and learning a connection takes another way.
- Open vSwitch 3.1 makes no true copy for a clone that does not name the tracker, and leaves out a `ct_clear` after it. The two ways of a forgotten answer
  then shared the verdict "invalid", if the client was on the same switch.
- A member's rules matched its key, which a migration's destination erases from the registers. They match its seat.
- Naming the tracker at the start of that clone hid the `ct_clear` inside it. The kernel then lost a forgotten answer of a member to itself.

Measuring found one more. A client that called its members directly and then through the balancer waited over 10 s for a connection: a member held
that source port in `TIME_WAIT`, and its switch dropped the reset that would have ended that. A member's switch now passes such a reset.
A gateway does not, so a client outside that also calls the member's own public address can still wait up to that minute.

## The limits that stay

**A lost pin.** In the prototype only the client's packets made a pin. Now each answer names its member's slot, so a member that sends first restores
the pin, whatever has changed. A client that sends first is [drawn again](bugs/lost-pin-is-drawn-again.md). Three ways to close that were worked out, and none was built:

| Way | Why not |
| --- | --- |
| Copy a segment with no pin to all members. Only one that knows the connection takes it | Each forged ACK from outside becomes 64 packets. The drawn member must take it too, in case both ends forgot, so its reset must be held back, and dead connections would then hang |
| A member's switch that does not know the connection passes it to the next draw | Each step costs a visit to the tracker, and members may share a switch |
| Drop the segment unless its member knows it | A connection whose ends share a switch would never survive that switch's restart |

**One source port, directly and through the balancer at once.** The member's guest sees one connection, so only another client port could part them.
Flipping that port's lowest bit needs no state, but only moves the collision to the neighbouring port. Clients that count their ports upwards never collide today, and then would.
Two balancers never collide, since each target port of a member serves one listener.

## Rare cases

These details of [the manual](../docs/packets.md#load-balancers) hold as of 0.8.0.

- A member sees its own address and `target_port` as the destination. If it draws itself, it sees the balancer's address as the client's, and needs no ingress rule.
- The draw goes by the last bits of the client's address and port. A flow with no answer, or one that an appliance passes on through a single port, has no pin and follows the draw.
- An ICMP error quotes what its receiver sent.
- A pin is lost when the client migrates, or its switch or the gateway forgets the connection, until the member next sends.
- If a client uses one source port for a member's `target_port` directly and through the balancer, with TCP the second fails. With UDP the answers take the way of the latest request.
  While the member holds the first in `TIME_WAIT`, the second can take seconds to open.
- A member's switch that has forgotten a flow sends its answers both ways until the client sends again. A datagram may then also arrive from the member's own address, if the groups allow that.
- If both ends have forgotten a TCP connection to a member's `target_port`, balanced or direct, it goes on only when the client sends, whatever the groups allow.

## A request's journey

1. A balancer's address is in `ADDRESSES`, with a MAC that all balancers share. So the client's side routes and filters a request like any other. `PINNED` adds the slot of the member that first answered.
2. `LOCATE` leads that MAC to `LISTENER`. `KEEP` tries the pinned slot in `MEMBER`, and `DRAW` then tries hashed ones.
3. `WRITE_FLOW` writes the member's address and port. `TAG` marks the source MAC, so that the member's switch notes in the label that the connection is balanced, and in the mark through which listener.
4. An answer with that note gets the balancer's address from `TARGET_PORT`, after the member's filter. Its tag names the slot, which the client's switch or the gateway keeps.

Rules cannot reach the ports of fragments and ICMP errors, so the agent reads and rewrites those.
