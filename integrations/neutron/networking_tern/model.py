"""Tern's resources, as the driver names them."""
from typing import Any, Iterator, NamedTuple, Sized

Fields = dict[str, Any]

NETWORK = 'network'
EXTERNAL_NETWORK = 'external_network'
SUBNET = 'subnet'
ROUTER = 'router'
GROUP = 'security_group'
PORT = 'port'
FLOATING_IP = 'floating_ip'
BALANCER = 'load_balancer'
TENANT_KINDS = (NETWORK, SUBNET, ROUTER, GROUP, PORT, FLOATING_IP, BALANCER)
KINDS = (EXTERNAL_NETWORK, *TENANT_KINDS)

# A mark may also have one of these kinds, which stand for other resources or for none.
ADDRESS_GROUP = 'address_group'
NETWORK_PORTS = 'network_ports'
PAIR_RANGES = 'pair_ranges'
QOS_POLICY = 'qos_policy'
TENANT = 'tenant'

# Fields that Tern refuses below feature level 9, and that a resource can do without.
BROADCAST = 'broadcast'
NETWORK_NAMES_ONLY = 'network_names_only'

# A port's field that is true where it is absent.
ANTI_SPOOFING = 'anti_spoofing'

# Its value is the id of the Neutron database that owns the resource.
OWNER_LABEL = 'neutron/cloud'
# An external network has no tenant. This names the project whose changes carry it.
PROJECT_LABEL = 'neutron/project'


class Key(NamedTuple):
    kind: str
    name: str

    def __str__(self) -> str:
        return f"{'port forwarding' if self.kind == BALANCER else self.kind.replace('_', ' ')} {self.name}"


class Unsupported(Exception):
    """Tern cannot hold a resource as Neutron has it. `remainder` is a part that it can, which allows no more."""

    def __init__(self, reason: str, remainder: Fields | None = None) -> None:
        super().__init__(reason)
        self.remainder = remainder


def require(condition: object, reason: str, remainder: Fields | None = None) -> None:
    if not condition:
        raise Unsupported(reason, remainder)


def require_at_most(limit: int, items: Sized, what: str) -> None:
    require(len(items) <= limit, f'it has {len(items)} {what}, and the limit is {limit}')


def references(fields: Fields) -> Iterator[Key]:
    """The resources of its own tenant that a resource names."""
    for kind in (NETWORK, SUBNET, ROUTER, PORT):
        if fields.get(kind):
            yield Key(kind, fields[kind])
    for name in fields.get('security_groups', ()):
        yield Key(GROUP, name)
    for name in fields.get('members', ()):
        yield Key(PORT, name)
    for rule in fields.get('rules', ()):
        if 'remote_group' in rule:
            yield Key(GROUP, rule['remote_group'])
