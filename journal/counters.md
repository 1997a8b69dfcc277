# Counters that no tenant can set back

## Problem

A provider bills by the bytes of each port and outside address. The obvious counters all start again at a tenant's will, and lose what has passed since they were last read.

| Source | What sets it back |
| --- | --- |
| The interface's own | A guest that is stopped and started gets a new tap |
| The port's or the address's rules | Disabling the port, or pointing the floating IP at another |
| Sums of either, kept by the agent | They still lose the last interval, and all of a rule's life while the agent is down |

## Choice

The agent keeps a rule for each direction of each label and outside address, and four places in the base rules call that table. No tenant's rules changed. The rule's note names what it counts,
so the page is a dump of one table, and the agent remembers nothing. It removes a rule an hour after it was last needed.

The rules share table 245 with the agent's allowances. All of 240 to 249 were taken, and a controller of 0.5.0 would have removed rules elsewhere as strays.

## A wrong guess

What leaves was first counted just before the uplink, and read exactly double. Open vSwitch translates both outcomes of `check_pkt_larger`, and credits each packet to the rules of both.
It is now counted as it comes back from the tracker. One such case is left, by reading: a fragment that must be cut for an unfiltered port of the same switch counts once whole and once in pieces.

The cost of the further look-ups was not measured. They happen only at a cache miss.
