# An agent of 0.7.0 darkens its host's VLANs, and nothing says so

Status: fixed

**Found by** a tester of stories from the field.

**How it showed.** A host had missed the upgrade's first step. Its guest on a VLAN was `up` and dark, its routers answered no ARP, and the status was clean.

**Cause.** The rules that tag frames are the agent's, and nothing told the controllers which agent runs.

**Fix.** The high half of the pulse's cookie is the agent's generation, which earlier controllers ignore. A chassis controller reports an earlier one, 0.8.0's too. It also lists the VLANs of each uplink that such an agent does not call plain, so that gateway is replaced.

**Test.** `ProviderNetworkTest.aGatewayWithAnOldAgentIsNamedAndLosesItsVlans` and `UplinksTest.anEarlierAgentsNoteKeepsItsMeaning`.
