"""Makes a request to add addresses to a group succeed or fail whole.

Neutron commits each address by itself, so a refusal of one would leave those before it saved, and allowed.
It has no hook before that, so this wraps its method.
"""
from typing import Any

import netaddr
from neutron.db import address_group_db
from neutron.objects import address_group
from neutron_lib.db import api as db_api
from neutron_lib.exceptions import address_group as exceptions

_neutrons_add = address_group_db.AddressGroupDbMixin.add_addresses


def install() -> None:
    address_group_db.AddressGroupDbMixin.add_addresses = _add


def _add(plugin: Any, context: Any, group_id: str, request: Any) -> Any:
    with db_api.CONTEXT_WRITER.using(context):
        old, new = plugin._process_requested_addresses(
            plugin._get_address_group(context, group_id), request['addresses'])
        if old:
            raise exceptions.AddressesAlreadyExist(addresses=old, address_group_id=group_id)
        for address in map(netaddr.IPNetwork, new):
            address_group.AddressAssociation(context, address_group_id=group_id, address=address).create()
    return _neutrons_add(plugin, context, group_id, {'addresses': []})  # for its answer and its event
