"""Gives a rule's protocol number one spelling.

Neutron's API takes whatever reads as a number, such as 006, and its objects then fail on that with a 500.
It has no hook between the two, so this wraps its method.
"""
from typing import Any

from neutron.db import securitygroups_db
from neutron.extensions import securitygroup
from neutron_lib import constants

_neutrons_validate = securitygroups_db.SecurityGroupDbMixin._validate_security_group_rule


def install() -> None:
    securitygroups_db.SecurityGroupDbMixin._validate_security_group_rule = _validate


def _validate(plugin: Any, context: Any, request: Any) -> Any:
    rule = request['security_group_rule']
    protocol = rule['protocol']
    if protocol not in (None, *constants.IP_PROTOCOL_MAP):
        try:
            rule['protocol'] = str(int(protocol))
        except ValueError:
            raise securitygroup.SecurityGroupRuleInvalidProtocol(
                protocol=protocol, values=securitygroup.sg_supported_protocols) from None
    return _neutrons_validate(plugin, context, request)
