"""The lab under OVN, laid out as Neutron and Octavia would."""
import json
import socket
from functools import cached_property
from typing import Any

from lab import BALANCER, BALANCER_FLOATING, FLOATING, GATEWAY, GUESTS, HOSTS, MTU, ROUTERS, Lab, label, mac

INGRESS = ["tcp.dst == 80", "tcp.dst == 8080", "tcp.dst == 22 && ip4.src == 192.0.2.0/24"]


def join(router: str, switch: str, ip: str) -> list[str]:
    port = f"{router}-{switch}"
    return [f"lrp-add {router} {port} 02:{router == 'shop':02x}:{mac(ip)[6:]} {ip}/24", f"lsp-add {switch} to-{port}",
            f"lsp-set-type to-{port} router", f"lsp-set-addresses to-{port} router",
            f"lsp-set-options to-{port} router-port={port}" + " nat-addresses=router" * (switch == "public")]


def tenant_steps(tenant: str) -> list[str]:
    steps = [f"lr-add {tenant}",
             f"set logical_router {tenant} options:dynamic_neigh_routers=true options:always_learn_from_arp_request=false",
             *join(tenant, "public", ROUTERS[tenant]), f"lrp-set-gateway-chassis {tenant}-public {GATEWAY}",
             f"lrp-set-options {tenant}-public gateway_mtu={MTU}", f"lr-route-add {tenant} 0.0.0.0/0 203.0.113.1"]
    for n, network in enumerate("ab", 1):
        steps += [f"ls-add {tenant}_{network}", *join(tenant, f"{tenant}_{network}", f"10.0.{n}.1"),
                  f"lr-nat-add {tenant} snat {ROUTERS[tenant]} 10.0.{n}.0/24"]
    for name, guest in GUESTS.items():
        port, addresses = label(tenant, name), f"'{mac(guest.ip)} {guest.ip}'"
        steps += [f"lsp-add {tenant}_{guest.network} {port}", f"lsp-set-addresses {port} {addresses}",
                  f"lsp-set-port-security {port} {addresses}"]
    web, dns = tenant + "_web", tenant + "_dns"
    return [*steps, f"pg-add {web} " + " ".join(label(tenant, name) for name in GUESTS), f"pg-add {dns} {label(tenant, 'server')}",
            f"acl-add {web} from-lport 1001 'inport == @{web} && ip' drop", f"acl-add {web} to-lport 1001 'outport == @{web} && ip' drop",
            f"acl-add {web} from-lport 1002 'inport == @{web} && ip4' allow-related",
            f"acl-add {dns} to-lport 1002 'outport == @{dns} && ip4 && udp.dst == {{53, 80}}' allow-related",
            *(f"acl-add {web} to-lport 1002 'outport == @{web} && ip4 && {match}' allow-related"
              for match in [f"ip4.src == ${web}_ip4", *INGRESS])]


class OvnLab(Lab):
    name = "ovn"

    def start_control(self) -> None:
        self._folder = folder = "/run/ovn" if self.kernel else str(self.work / "ovn")
        self._rows: dict[str, Any] = {}
        self.shell(HOSTS[0], f"mkdir -p {folder}")
        for db in "nb", "sb":
            self.shell(HOSTS[0], f"ovsdb-tool create {folder}/{db}.db /usr/share/ovn/ovn-{db}.ovsschema")
            self.rack("start_program", HOSTS[0], ["ovsdb-server", f"{folder}/{db}.db", f"--remote=punix:{folder}/{db}.sock",
                                                  f"--unixctl={folder}/{db}.ctl", "-vsyslog:off"])
        self.rack("start_program", HOSTS[0], ["ovn-northd", f"--ovnnb-db=unix:{folder}/nb.sock", f"--ovnsb-db=unix:{folder}/sb.sock",
                                              f"--unixctl={folder}/northd.ctl", "-vsyslog:off"])
        for host in HOSTS:
            self.shell(host, f"ovs-vsctl add-br br-int -- set bridge br-int fail_mode=secure datapath_type={self.datapath} -- set open ."
                             f" external_ids:system-id={host} external_ids:ovn-remote=unix:{folder}/sb.sock"
                             f" external_ids:ovn-encap-type=geneve external_ids:ovn-encap-ip={self.rack('tunnel_ip', host)}"
                             f" external_ids:ovn-bridge-datapath-type={self.datapath}")
        self.shell(GATEWAY, f"ovs-vsctl add-br br-ex -- set bridge br-ex datapath_type={self.datapath} -- add-port br-ex up0"
                            " -- set open . external_ids:ovn-bridge-mappings=public:br-ex")
        self._northbound("set NB_Global . options:ignore_lsp_down=true", "ls-add public", "lsp-add public ln", "lsp-set-type ln localnet",
                         "lsp-set-addresses ln unknown", "lsp-set-options ln network_name=public",
                         *(step for tenant in ROUTERS for step in tenant_steps(tenant)),
                         f"lr-nat-add shop dnat_and_snat {FLOATING} {GUESTS['server'].ip}")
        for address in BALANCER, BALANCER_FLOATING:
            self._northbound(f"lb-add lb {address}:80 {GUESTS['server'].ip}:8080,{GUESTS['member'].ip}:8080 tcp")
        self._northbound("ls-lb-add shop_a lb", "ls-lb-add shop_b lb", "lr-lb-add shop lb")
        for name, guest in GUESTS.items():  # OVN gives a switch a tenant's rules only once it has such an interface.
            self.shell(guest.host, f"ovs-vsctl add-port br-int o-{name} -- set interface o-{name} type=internal"
                                   f" external_ids:iface-id={label('other', name)}")
        self.shell(HOSTS[0], f"ovn-nbctl --timeout=100 --db=unix:{folder}/nb.sock --wait=sb sync")
        for host in HOSTS:
            self.rack("start_program", host, ["sh", "-c", "OVN_RUNDIR=$OVS_RUNDIR exec ovn-controller -vsyslog:off 2>$OVS_RUNDIR/ovn.log"])

    def change_port(self, tenant: str, name: str, ip: str | None) -> None:
        verb, row = ("insert", ["named-uuid", "new"]) if ip else ("delete", self._rows.pop(name))
        members = [{"op": "mutate", "table": table, "where": [["name", "==", owner]], "mutations": [["ports", verb, row]]}
                   for table, owner in [("Logical_Switch", tenant + "_b"), ("Port_Group", tenant + "_web")]]
        if ip:
            port = {"name": name, "addresses": f"{mac(ip)} {ip}", "port_security": f"{mac(ip)} {ip}"}
            self._rows[name] = self._transact({"op": "insert", "table": "Logical_Switch_Port", "uuid-name": "new", "row": port},
                                              *members)[0]["uuid"]
        else:
            self._transact(*members)

    @cached_property
    def _database(self) -> socket.socket:
        link = socket.socket(socket.AF_UNIX)
        link.connect(self._folder + "/nb.sock")
        return link

    def _transact(self, *operations: dict[str, Any]) -> list[dict[str, Any]]:
        self._database.sendall(json.dumps({"id": 0, "method": "transact", "params": ["OVN_Northbound", *operations]}).encode())
        return json.loads(self._database.recv(1 << 16))["result"]

    def _northbound(self, *steps: str) -> None:
        self.shell(HOSTS[0], f"ovn-nbctl --timeout=100 --db=unix:{self._folder}/nb.sock -- " + " -- ".join(steps))
