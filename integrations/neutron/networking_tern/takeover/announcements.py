"""The frames that tell running guests of their router's new MAC.

Under Tern every router has one MAC, and under OVN that of its port in Neutron. A guest would go on sending to the
former for most of a minute.
"""
from typing import Any, Iterator

import netaddr
from os_ken.lib.packet import arp, ethernet, icmpv6, ipv6, packet
from os_ken.ofproto import ether, inet

from networking_tern.db.snapshot import Row, Snapshot

_TERNS_MAC, _TERNS_LINK_LOCAL = '02:74:72:00:00:00', 'fe80::1'
_ROUTER_AND_OVERRIDE = 0b101
# The flags of an advertisement that send a guest to DHCPv6.
_MODES = {'dhcpv6-stateful': 0b10, 'dhcpv6-stateless': 0b01}
# The new router's own advertisements come well within it.
_LIFETIME_SECONDS = 1800


def frames(db: Snapshot, to_tern: bool) -> Iterator[tuple[str, bytes]]:
    """Each with the id of the port that is to get it."""
    for row in db.query(
            'SELECT guest.port_id, s.gateway_ip, s.ip_version, s.ipv6_ra_mode, p.mac_address '
            'FROM routerports leg JOIN ports p ON p.id = leg.port_id JOIN ipallocations own ON own.port_id = p.id '
            'JOIN subnets s ON s.id = own.subnet_id AND s.gateway_ip = own.ip_address '
            'JOIN ipallocations guest ON guest.subnet_id = s.id AND guest.port_id != p.id ORDER BY guest.port_id'):
        mac = _TERNS_MAC if to_tern else row.mac_address
        if row.ip_version == 4:
            claim = arp.arp_ip(arp.ARP_REQUEST, mac, row.gateway_ip, '00:00:00:00:00:00', row.gateway_ip)
            yield row.port_id, _frame(ethernet.ethernet(src=mac, ethertype=ether.ETH_TYPE_ARP), claim)
        else:
            yield from ((row.port_id, frame) for frame in _ipv6_frames(row, mac, to_tern))


def _ipv6_frames(row: Row, mac: str, to_tern: bool) -> Iterator[bytes]:
    """A guest's default route names the router's link-local address, which changes too."""
    yield _icmp6(mac, row.gateway_ip, icmpv6.ND_NEIGHBOR_ADVERT, icmpv6.nd_neighbor(
        _ROUTER_AND_OVERRIDE, row.gateway_ip, icmpv6.nd_option_tla(hw_src=mac)))
    if row.ipv6_ra_mode:
        ports_own = str(netaddr.EUI(row.mac_address).ipv6_link_local())
        old, new = (ports_own, _TERNS_LINK_LOCAL) if to_tern else (_TERNS_LINK_LOCAL, ports_own)
        for address, lifetime in (new, _LIFETIME_SECONDS), (old, 0):
            yield _icmp6(mac, address, icmpv6.ND_ROUTER_ADVERT, icmpv6.nd_router_advert(
                res=_MODES.get(row.ipv6_ra_mode, 0), rou_l=lifetime, options=[icmpv6.nd_option_sla(hw_src=mac)]))


def _icmp6(mac: str, source: str, kind: int, message: Any) -> bytes:
    return _frame(ethernet.ethernet('33:33:00:00:00:01', mac, ether.ETH_TYPE_IPV6),
                  ipv6.ipv6(nxt=inet.IPPROTO_ICMPV6, hop_limit=255, src=source, dst='ff02::1'),
                  icmpv6.icmpv6(kind, data=message))


def _frame(*headers: Any) -> bytes:
    frame = packet.Packet(protocols=list(headers))
    frame.serialize()
    return bytes(frame.data)
