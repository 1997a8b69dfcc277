# An external network or a floating IP's port kept forwarding with `admin_state_up=false`

Status: fixed

**Found by** the tester of clients and connectors.

**How it showed.** Neutron confirmed the change, and packets went on.

**Cause.** The driver read that flag only on guests' networks, routers and routers' ports.

**Fix.** A port of any kind is enabled only if it and its network are, and such a change marks the routers or the floating IP.

**Cost.** An external network that was left disabled loses its traffic at the upgrade.

**Test.** `test_consistency`: `test_a_floating_ip_is_down_while_its_own_port_or_its_external_network_is`.
