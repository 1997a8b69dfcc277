# A revoked flow to a host behind an appliance resumed when the appliance's switch forgot it

Status: fixed

**Found by** the packet model.

**How it showed.** A guest talked UDP to an address behind an appliance. The appliance lost its ingress rule, and the flow stopped. Then the appliance migrated, and its next answer
arrived. The flow went on both ways. This takes an appliance that may send out, and a client that lets the answer in as a first packet. With an ordinary server the client's switch refuses it.

**Cause.** A switch is sure of a connection once the label holds the identity of the other end. No port has an address behind an appliance, so the label stays 0, which also
means a guess. The client's switch therefore believes the appliance's new one, which claims to open the flow.

**Fix.** The label has a value for "heard from an address that no port has". The switch is sure of such a connection, for as long as no port gets that address.

**Test.** `ForwardingTest.aRevokedFlowToAHostBehindAnApplianceStaysShutWhenTheApplianceForgets`, which failed without the fix.
