# A tap that is replaced before the switch has missed it gets the old one's packets for a moment

Status: open

**Found by** the story `up_first`, on the kernel datapath under emulation.

**How it showed.** With 250 ms between the taps, 4 to 10 datagrams crossed tenants. The story's gap had then been widened. It is 250 ms again, and the
story fails there: 7 to 14 crossed in 3 tries of 4.

**Cause.** `ovs-vswitchd` takes up the new device in one turn of its main loop, and gives it the old number, which it keeps by name (`update_port` and
`alloc_ofp_port` in `ofproto.c`). The same thread serves OpenFlow. So the old entry sends to the new device before any request can remove it.

**Fix.** None. An agent that watched the kernel's devices would hear sooner, but its request would wait for that same thread. No rule can match
anything of the device that a packet goes to. The switch does reset the port's flags, but each of them only forbids, so a new port gets more and never less.
A group that watches the port finds it live again at once. A hypervisor that labels a tap before it sets it up, as libvirt does, is safe.

**Test.** `PluggingTest.aTapThatIsReplacedBeforeTheSwitchHasMissedItGetsNothing` pauses the switch meanwhile, and is expected to fail.
