"""Tells Neutron's QoS plugin, if it is loaded, which rules Tern has."""
from neutron_lib import constants
from neutron_lib.api.definitions import portbindings
from neutron_lib.db import constants as db_constants
from neutron_lib.services.qos import base
from neutron_lib.services.qos import constants as qos

_NUMBER = {'type:range': [0, db_constants.DB_INTEGER_MAX_VALUE]}


class TernQos(base.DriverBase):
    def __init__(self) -> None:
        super().__init__('tern', [portbindings.VIF_TYPE_OVS], [portbindings.VNIC_NORMAL], {
            qos.RULE_TYPE_BANDWIDTH_LIMIT: {
                qos.MAX_KBPS: _NUMBER, qos.DIRECTION: {'type:values': constants.VALID_DIRECTIONS}},
            qos.RULE_TYPE_PACKET_RATE_LIMIT: {
                qos.MAX_KPPS: _NUMBER, qos.DIRECTION: {'type:values': [constants.EGRESS_DIRECTION]}}})
