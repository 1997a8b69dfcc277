"""Asks a hypervisor's agent for each of its services. An unpacked release runs them on its own Java runtime."""

import contextlib
import os
import signal
import socket
import sys
from collections.abc import Callable

from host import Host, sh
from tenant import Stack

HERE = os.path.dirname(os.path.abspath(__file__))
SERVICE_IP, INSTANCE, PATIENCE = "192.0.2.254", "0b7e2f6c-5d1a-4c39-9a57-3f8d41e6c2b0", 60
OWN = {"tenant": "served"}


def _boot(host: Host, name: str, ip: str) -> Stack:
    host.change({"kind": "port", "name": name, "subnet": "s", "switch": "hv", "ip": ip, "iface_id": name, "hostname": name,
                 "instance_id": INSTANCE, "project_id": "served", "security_groups": ["g"], **OWN})
    stack = Stack(host.folder, name, name)
    path = "/v1/tenants/served/ports/" + name
    up = host.until(lambda: sh(f"ip link set {name} up", check=False) or host.api(path)["up"], PATIENCE)
    assert up is not None, name + " must come up"
    stack.configure(ip, "10.0.1.1", host.api(path)["mac"])
    sh(f"ip -n {name} route add {SERVICE_IP} dev {name}")
    return stack


def _start_mocks(host: Host) -> None:
    """The agent starts anew, so that it trusts their certificate."""
    sh(f"set -e; cd {host.folder}; echo secret >secret; openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes"
       " -subj /CN=compute -addext subjectAltName=IP:127.0.0.1 -keyout key.pem -out compute.pem; cat key.pem compute.pem >both.pem;"
       f" $({host.release}/libexec/jdk-home)/bin/keytool -importcert -noprompt -file compute.pem -keystore trusted -storepass trusted")
    mocks = f"{sys.executable} {HERE}/mocks.py 127.0.0.1"
    host.spawn("mocks", f"{mocks} 8775 5353 {host.folder}/secret")
    host.spawn("tls-mocks", f"env MOCKS_PEM={host.folder}/both.pem {mocks} 8776 5354 {host.folder}/secret")
    os.kill(host.agent(), signal.SIGKILL)
    os.environ["JDK_JAVA_OPTIONS"] = f"-Djavax.net.ssl.trustStore={host.folder}/trusted -Djavax.net.ssl.trustStorePassword=trusted"
    host.attach()
    del os.environ["JDK_JAVA_OPTIONS"]


def _get(link: socket.socket, address: tuple[str, int], path: str) -> bytes:
    with link:
        link.connect(address)
        link.sendall(f"GET {path} HTTP/1.0\r\n\r\n".encode())
        return link.makefile("rb").read()


def _address_of(guest: Stack, name: str) -> str:
    labels = b"".join(bytes([len(label)]) + label.encode() for label in name.split("."))
    with guest.socket(socket.SOCK_DGRAM) as link:
        link.settimeout(1)
        link.sendto(bytes.fromhex("0102 0100 0001 0000 0000 0000") + labels + bytes.fromhex("00 0001 0001"), (SERVICE_IP, 53))
        return socket.inet_ntoa(link.recv(512)[-4:])


def try_services(host: Host) -> dict[str, bool]:
    """Says for each service whether it works."""
    def soon(works: Callable[[], bool]) -> bool:
        def attempt() -> bool:
            with contextlib.suppress(OSError):
                return works()
            return False
        return host.until(attempt, PATIENCE, 0.2) is not None

    def metadata_by(url: str) -> bool:
        sh(f"{host.release}/bin/tern-attach --limits-only --metadata {url} --metadata-secret {host.folder}/secret"
           " --resolvers 127.0.0.1:5353 --metrics 127.0.0.1:9472")
        return soon(lambda: INSTANCE.encode() in _get(web.socket(socket.SOCK_STREAM), (SERVICE_IP, 80), "/latest"))

    def down_members() -> list[str]:
        return list(host.api("/v1/tenants/served/load-balancers/front").get("down_members", []))

    _start_mocks(host)
    sh("mkdir -p /run/netns; mount -t tmpfs tmpfs /run/netns")
    host.change(
        {"kind": "tenant", "name": "served"}, {"kind": "network", "name": "n", **OWN},
        {"kind": "subnet", "name": "s", "network": "n", "cidr": "10.0.1.0/24", "service_ip": SERVICE_IP, **OWN},
        {"kind": "security_group", "name": "g", "rules": [{"direction": "ingress"}, {"direction": "egress"}], **OWN})
    web, _ = _boot(host, "web", "10.0.1.10"), _boot(host, "idle", "10.0.1.11")
    host.change({"op": "patch", "kind": "subnet", "name": "s", "metadata": True, "dns_domain": "served.internal", **OWN})
    worked = {"names": soon(lambda: _address_of(web, "idle.served.internal") == "10.0.1.11")}
    assert worked["names"], "the services must start"
    worked["metadata by https"] = metadata_by("https://127.0.0.1:8776")
    host.kill("tls-mocks")
    worked["metadata"] = metadata_by("http://127.0.0.1:8775")
    worked["resolvers"] = soon(lambda: _address_of(web, "example.org") == "203.0.113.99")
    worked["metrics"] = soon(lambda: b'iface_id="web"' in _get(socket.socket(), ("127.0.0.1", 9472), "/metrics"))
    host.spawn("member", f"ip netns exec web {sys.executable} {HERE}/member.py 8080 /ready")
    host.change({"kind": "port", "name": "front", "subnet": "s", **OWN},
                {"kind": "load_balancer", "name": "front", "port": "front", "members": ["web", "idle"],
                 "listeners": [{"protocol": "tcp", "port": 8080}], "health_check": {"protocol": "http", "path": "/ready"}, **OWN})
    worked["health checks"] = soon(lambda: down_members() == ["idle"])
    host.change({"op": "patch", "kind": "port", "tenant": "bank", "name": host.app.name, "limits": {"egress_kbps": 100000}})
    worked["limits"] = soon(lambda: sh("ovs-vsctl get interface app ingress_policing_rate") == "100000")
    return worked
