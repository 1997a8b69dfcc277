# One packet model

**Problem.** There were two models, which never ran together. `Reachability` knew routes, appliances and spoofing, on dummy ports. `Journeys` knew NAT, live migration and shared addresses,
and compared only addresses and ports. Neither knew fragments, ICMP errors, resets, sizes or a switch that lags. Twelve recorded bugs have "fragment" in their name, and the models found none of them.
[The manual](../docs/testing.md#the-packet-model) says what the new one does.

## Decisions

| Question | Chosen | Not chosen, by reasoning alone |
| --- | --- | --- |
| What is known of a connection? | The least that each switch must know, and all that may know anything. The first decides what is required, and the second what is forbidden | To simulate the claims. That is the compiler again, and would change with each of its fixes |
| What does a lagging switch do? | The packet is led from switch to switch, and each goes by the intent that it holds. So a revocation at the receiver counts while the sender lags | To permit whatever the old or the new intent allows. That misses a revocation that one end already has |
| Whose frame is this? | Each packet has a serial in its IP id, which survives NAT and fragmentation. Its verdict is kept for the run | To compare each batch's frames. A late leak is then blamed on another packet, or never seen |
| When is a packet refused? | When witnesses have passed through every tunnel and agent after it | A silence. On a slow machine that passes every test |
| How are pairs covered? | Upheavals come from a deck, five in a row at one guest, and most conversations are at that guest. The run goes on until no pair is missing | To aim each draw at a missing pair. One conversation could then not be replayed alone |
| What about an open bug? | The conversation ends before that packet, and the verdicts stay as they are | To permit the packet. The allowance would outlive the bug |
| Time? | A conversation ends after 15 s of silence. So a slow machine draws less, and judges no differently | To let memories fade. Open vSwitch 3.1 gives an expired flow another outside port |

## What it found

- [A revoked flow resumes behind an appliance](bugs/revoked-flow-resumes-behind-appliance.md).
- [A SYN against a half-open entry is misjudged](bugs/syn-against-an-entry-is-misjudged.md).
- [An unfiltered server's fragments contest a flow](bugs/unfiltered-fragments-contest-a-flow.md), in a fix that was minutes old.

## Wrong guesses

Each of these was the model's fault, or the manual's silence.

- **A gateway keeps a port.** In user space, a connection that is opened again after a reset gets the next port, also through a floating IP. The model lets such a SYN have any.
- **A reset always passes.** A tracker believes only the exact sequence number, and one that picked the connection up in the middle does not have it. So a reset is required only where every switch saw it all.
- **Both ends need one reading.** Between two outside addresses, two guests that each call the other get through, though neither lets anything in. Each tenant sees only an outside host that it has called, as it would across two gateways.
- **Replies are for the port that asked.** Those for a host behind an appliance follow the route, also to a port that has replaced the appliance. That port's own egress rules must allow the connection.
- **An error about the MTU goes to the sender.** It goes to the source address: to both switches of a migration, and to the owner of a shared address.
- **An error counts only as its connection.** One from a router on the way also passes a rule that lets in everything from that router's address.
- **An heir never gets replies.** While a switch lags behind a port's deletion, that port still sends from its address. The others take it for the heir, which gets the replies if its own egress rules allow the connection.
- **A flow with no ports is its own.** Sent to its sender's own outside address, it comes back as its own reply. The model does not draw that.

## What it does not draw

An appliance is only one end of its connections, and passes nothing on. Two guests never use one source port or ping id through a router. There is one gateway at a time, and its failovers are the operator's.
DHCP and VRRP are not sent. A migration that a lagging switch has yet to hear of promises nothing to packets that start or end there.

## Bugs that it finds again

`tools/packet-mutants` undoes their fixes. It has not been run yet.
