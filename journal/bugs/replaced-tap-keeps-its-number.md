# A tap that is replaced before the switch has missed it gets the old one's packets for a moment

Status: fixed

**Found by** the story `up_first`, on the kernel datapath under emulation.

**How it showed.** With 250 ms between the taps, 4 to 10 datagrams crossed tenants. The story's gap had then been widened. It is 250 ms again, and the
story fails there: 7 to 14 crossed in 3 tries of 4.

**Cause.** `ovs-vswitchd` takes up the new device in one turn of its main loop, and gives it the old number, which it keeps by name (`update_port` and
`alloc_ofp_port` in `ofproto.c`). The same thread serves OpenFlow. So the old entry sends to the new device before any request can remove it.

**No rule helps.** An agent that watched the kernel's devices would hear sooner, but its request would wait for that same thread. No rule can match
anything of the device that a packet goes to. The switch does reset the port's flags, but each of them only forbids, so a new port gets more and never less.
A group that watches the port finds it live again at once. A hypervisor that labels a tap before it sets it up, as libvirt does, is safe.

**Tried.** One permission does end with a port: `bfd/set-forwarding`, on an interface with BFD. On a bare Open vSwitch 3.1, a rule delivered only while that kept the port live,
and the tap was replaced while the switch was paused. These frames, sent each millisecond, reached the new tap in three tries:

| | Kernel, under emulation | User space |
| --- | --- | --- |
| with that gate | 15, 8 and 6 | all, for good |
| and with `flow-limit=0`, so no cache | none | all, for good |

The kernel's cached verdicts name a place in the datapath, which the new tap takes before any rule is looked at again. User space never removes the port, so the permission stays.
So no rule can close the window, unless every packet for a guest goes through `ovs-vswitchd`.

**Fix.** The agent gives each guest [a feeder](../holding-devices-back.md#a-delivery-that-is-bound-to-the-device), on both datapaths: a second device whose `tc` filter names the guest's by its index.
The guest is served directly until then, so plugging in waits for nothing. What a namesake sends is [another bug](namesake-gets-old-labels-traffic.md).

A first build was held back since `SavedRulesTest` ran out of time on the kernel. On quiet cores the same build passed in 258 s. Reading it found three faults:
a tap that had sent nothing had no detour, a feeder could get the number that an unlabelled port's rules name, and making many feeders held up the report of a dead uplink.
The full suite found a fourth: a feeder that never became a port was never deleted.

**Cost.** A second device and port for each guest, and about 0.4 µs for each frame that it gets. With 300 nearly idle guests, a user-space switch took twice the CPU, in one run. Hardware offload needs feeders turned off.
A user-space switch without `--disable-system-route` [drops tunnel traffic](device-change-drops-tunnel-traffic.md) as a feeder comes or goes, as it does for the tap.
At first, a device that root took off the bridge [was still fed](unplugged-device-is-still-fed.md).

**Test.** `PluggingTest.aTapThatIsReplacedBeforeTheSwitchHasMissedItGetsNothing` pauses the switch meanwhile, and holds back the agent and the controllers. It failed without the fix.
