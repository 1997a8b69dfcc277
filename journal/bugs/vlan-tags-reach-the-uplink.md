# A guest's tagged frames reached other guests and any VLAN of the uplink

Status: fixed

**Found by** the tester of packets.

**How it showed.** Frames with an 802.1Q tag arrived with it at other tenants' guests and on the physical network. Behind a tag the agent misread the
sender, so a guest could make its gateway claim another tenant's floating IP by ARP.

**Cause.** Open vSwitch matches the type behind a tag, and no rule looked at the tag.

**Fix.** One rule in `ENTER` drops tagged frames, from guests, uplinks and tunnels alike. The agent also refuses them.

**Test.** `GatewayTest.aTaggedFrameGoesNowhere`. It fails without the fix. The packet model no longer lets a tagged frame arrive.
