# A gateway whose agent was down during a restore shut its own router

Status: fixed

**Found by** the tester of [the fix for lost gateways](unlisted-gateway-without-agent-keeps-serving.md), which caused it. It was in no release.

**How it showed.** On an uplink that sends broadcasts back, the new gateway passed nothing until its agent returned.

**Cause.** The controller gave notice in the new cluster's name. The dead agent's rules ignored only the former cluster's notices, so the switch obeyed its own.

**Fix.** The controller adds the rules that ignore its cluster's notices, before it sends any.

**Test.** `LostGatewayTest` sends a notice back. It fails without the fix.
