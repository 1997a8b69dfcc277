# A gateway that cannot serve a VLAN keeps its tenants

Status: fixed

**Found by** a tester of stories from the field.

**How it showed.** One of two gateways got an uplink that adds its own tag. The status said so, but its tenants had no way out for 30 s beside a sound gateway.

**Cause.** The failover reads the codes of uplinks that are out of service, and a VLAN had its uplink's code.

**Fix.** An uplink's VLANs have a code of their own. The agent lists it once a VLAN needs a tagged uplink, and until a plain one works, so the tenants do not come back.

**Test.** `ProviderNetworkTest.aGatewayWhoseUplinkAddsATagLosesItsVlans` and `UplinksTest`.
