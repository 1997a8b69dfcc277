# Tenants can return to a gateway whose uplink is set to `no-forward`

Status: fixed

**Found by** the tester of [the fix for such an uplink](muted-uplink-keeps-its-tenants.md), which left this case.

**How it showed** The agent restarted while `ovs-vswitchd` stalled for 2 s. The tenants came back, were dark for about 2 s, and left again.

**Cause** `Uplinks.tend` erases its saved note before the ports have been read.

**Fix** An uplink in that note stays out of service until the switch has listed its ports.

**Test** `UplinksTest.anUplinkThatPassesNoPacketsCountsAsMissing`, which fails without the fix.
