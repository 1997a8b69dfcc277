"""QoS policies, as the limits of their ports."""
from networking_tern.db.snapshot import Row, Snapshot
from networking_tern.model import Fields, require


def of_port(db: Snapshot, port: Row) -> Fields | None:
    binding = (db.row('qos_port_policy_bindings', port_id=port.id)
               or db.row('qos_network_policy_bindings', network_id=port.network_id))
    return (limits(db, binding.policy_id) or None) if binding else None


def limits(db: Snapshot, policy: str) -> Fields:
    """In Neutron, a rate of 0 is no limit. Tern chooses the bursts itself."""
    rates = {}
    for rule in db.rows('qos_bandwidth_limit_rules', qos_policy_id=policy):
        if rule.max_kbps:
            require(8 <= rule.max_kbps <= 32_000_000, 'a bandwidth limit must be from 8 to 32,000,000 kbit/s')
            rates[f'{rule.direction}_kbps'] = rule.max_kbps
    for rule in db.rows('qos_packet_rate_limit_rules', qos_policy_id=policy):
        require(rule.direction == 'egress', 'only the packets that a guest sends can be limited')
        if rule.max_kpps:
            require(rule.max_kpps <= 1_000_000, 'a packet limit must be at most 1,000,000 kpps')
            rates['egress_kpps'] = rule.max_kpps
    return rates


def ports_under(db: Snapshot, policy: str) -> list[Row]:
    own = [binding.port_id for binding in db.rows('qos_port_policy_bindings', policy_id=policy)]
    networks = [binding.network_id for binding in db.rows('qos_network_policy_bindings', policy_id=policy)]
    inheriting = [port.id for port in db.rows_of('ports', 'network_id', networks)]
    return db.rows_of('ports', 'id', own + inheriting)
