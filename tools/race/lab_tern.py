"""The lab under Tern."""
import json
import subprocess
import urllib.request
from typing import Any

from lab import BALANCER, BALANCER_FLOATING, CHECKOUT, FLOATING, GATEWAY, GUESTS, HOSTS, MTU, ROUTERS, Lab, label, mac


def opening(protocol: str, port: int, **more: str) -> dict[str, Any]:
    return {"direction": "ingress", "protocol": protocol, "port_min": port, **more}


class TernLab(Lab):
    name = "tern"

    def close(self) -> None:
        subprocess.run([CHECKOUT / "tern", "down", "--dir", self.work / "tern"], stdout=subprocess.DEVNULL)
        super().close()

    def start_control(self) -> None:
        subprocess.run([CHECKOUT / "tern", "up", "--dir", self.work / "tern", "--small", "--switches", "0", "--inputs", "1",
                        "--logical", "1", "--chassis", "1", "--base-port", str(self.port + 10)], check=True, stdout=subprocess.DEVNULL)
        self._cluster = json.loads((self.work / "tern/cluster.json").read_text())
        for n, host in enumerate(HOSTS):
            self._attach(n, host)
        self.shell(GATEWAY, "ovs-vsctl add-port br-int up0 -- set interface up0 external_ids:iface-id=uplink/public")
        self._put({"kind": "external_network", "name": "public", "cidr": "203.0.113.0/24", "switches": [GATEWAY]})
        for tenant in ROUTERS:
            self._put({"kind": "tenant", "name": tenant}, *({"tenant": tenant, **op} for op in self._resources(tenant)))

    def change_port(self, tenant: str, name: str, ip: str | None) -> None:
        fields = {"subnet": "b", "ip": ip, "switch": HOSTS[0], "security_groups": ["web"]} if ip else {"op": "delete"}
        self._put({"kind": "port", "tenant": tenant, "name": name, **fields})

    def _attach(self, n: int, host: str) -> None:
        feeders = "on" if self.kernel and not self.offload else "off"
        self.shell(host, f"ovs-vsctl add-br br-int -- set bridge br-int fail_mode=secure other_config:datapath-id={n + 1:016x}"
                         f" datapath_type={self.datapath} other_config:disable-in-band=true flood_vlans=0-4095"
                         f" external_ids:tern-probes=off external_ids:tern-feeders={feeders}"
                         " -- add-port br-int tern-tunnel -- set interface tern-tunnel type=geneve options:remote_ip=flow"
                         " options:key=flow ofport_request=65279 -- set-controller br-int ptcp:6653:127.0.0.1")
        self.rack("start_program", host, ["sh", "-c", f"exec {CHECKOUT}/target/tern/bin/tern-agent run br-int $OVS_RUNDIR"])
        self._put({"kind": "switch", "name": host, "address": f"tcp:127.0.0.1:{self.port + n}", "datapath_id": f"{n + 1:016x}",
                   "tunnel_ip": self.rack("tunnel_ip", host)})

    @staticmethod
    def _resources(tenant: str) -> list[dict[str, Any]]:
        ops = [{"kind": "router", "name": "core", "external_network": "public", "external_ip": ROUTERS[tenant]},
               {"kind": "security_group", "name": "dns", "rules": [opening("udp", 80), opening("udp", 53)]},
               {"kind": "security_group", "name": "web", "rules": [
                   {"direction": "egress"}, {"direction": "ingress", "remote_group": "web"}, opening("tcp", 80),
                   opening("tcp", 8080), opening("tcp", 22, remote_cidr="192.0.2.0/24")]}]
        for n, network in enumerate("ab", 1):
            ops += [{"kind": "network", "name": network, "mtu": MTU},
                    {"kind": "subnet", "name": network, "network": network, "router": "core", "cidr": f"10.0.{n}.0/24"}]
        ops += [{"kind": "port", "name": name, "subnet": guest.network, "switch": guest.host, "ip": guest.ip, "mac": mac(guest.ip),
                 "security_groups": guest.groups, "iface_id": label(tenant, name)} for name, guest in GUESTS.items()]
        if tenant == "shop":
            ops += [{"kind": "port", "name": "vip", "subnet": "a", "ip": BALANCER, "security_groups": ["web"]},
                    {"kind": "load_balancer", "name": "vip", "port": "vip", "members": ["server", "member"],
                     "listeners": [{"protocol": "tcp", "port": 80, "target_port": 8080}]},
                    *({"kind": "floating_ip", "name": port, "external_network": "public", "ip": ip, "port": port}
                      for port, ip in [("server", FLOATING), ("vip", BALANCER_FLOATING)])]
        return ops

    def _put(self, *ops: dict[str, Any]) -> None:
        body = json.dumps({"ops": [{"op": "put", **op} for op in ops]}).encode()
        request = urllib.request.Request(self._cluster["api"][0] + "/v1/changes", body,
                                         {"Authorization": "Bearer " + self._cluster["token"]})
        urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request).close()
