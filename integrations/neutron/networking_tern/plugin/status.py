"""Keeps the statuses in Neutron true. A mark or an event only says which to work out again."""
import contextlib
import functools
import queue
from typing import Any, NamedTuple

from neutron_lib import constants, context, exceptions
from neutron_lib.plugins import directory

from networking_tern import model
from networking_tern.client import Tern
from networking_tern.db import marks, snapshot
from networking_tern.db.marks import Mark, Stage
from networking_tern.db.snapshot import Row, Snapshot
from networking_tern.model import Key
from networking_tern.plugin.slow_writes import SlowWrites
from networking_tern.translate import forwardings, ports, routers, scope, uplinks

_TABLES = {model.PORT: 'ports', model.FLOATING_IP: 'floatingips', model.ROUTER: 'routers', model.NETWORK: 'networks'}
_BATCH = 50
_POLL_SECONDS = 0.25


class _PortEvent(NamedTuple):
    name: str
    up: bool


class _Record(dict[str, Any]):
    """Can be read by key or by attribute, as Neutron's models can."""

    def __init__(self, fields: Any) -> None:
        super().__init__(fields)
        vars(self).update(fields)


def _tell_nova(port: Row) -> None:
    """Sends network-vif-plugged. Neutron does so by itself only when a port goes from DOWN to ACTIVE."""
    notifier: Any = getattr(directory.get_plugin(), 'nova_notifier', None)
    if notifier:
        notifier.notify_port_active_direct(_Record(port._asdict()))


class Reporter:
    def __init__(self, tern: Tern) -> None:
        self._tern = tern
        self._events: 'queue.Queue[_PortEvent]' = queue.Queue()
        self._writes = SlowWrites()
        # Those to look at again when their write has ended, and whether Nova is then to be told.
        self._put_off: dict[Key, bool] = {}

    def port_changed(self, name: str, up: bool) -> None:
        self._events.put(_PortEvent(name, up))

    def step(self) -> None:
        with snapshot.transaction() as db:
            due = marks.oldest(db, Stage.REPORT, limit=_BATCH + len(self._put_off))
        for key in {mark.key for mark in due if mark.key.kind in _TABLES} | self._put_off.keys():
            self._settle(key)
        kept = {mark.key: mark for mark in due if mark.key in self._put_off}.values()
        due = [mark for mark in due if mark not in kept]
        if due:
            with snapshot.transaction() as db:
                marks.remove(db, due)
        for turn in range(_BATCH):
            try:
                event = self._events.get(block=not due and not turn, timeout=_POLL_SECONDS)
            except queue.Empty:
                return
            try:
                self._settle(Key(model.PORT, event.name), plugged=event.up)
            except Exception:
                self._events.put(event)
                raise

    def review_ports(self) -> list[str]:
        """Marks each port whose status looks wrong, and returns those that are rightly ACTIVE."""
        up = {port['name'] for port in self._tern.items('/resources', kind=model.PORT, label=model.OWNER_LABEL)
              if port['up']}
        with snapshot.transaction() as db:
            guests = list(filter(ports.is_guests, db.query('SELECT id, status, device_id, device_owner FROM ports')))
            marks.add(db, (Mark(Stage.REPORT, marks.ANY_PROJECT, Key(model.PORT, port.id)) for port in guests
                           if port.status != (constants.ACTIVE if port.id in up else constants.DOWN)))
        return [port.id for port in guests if port.id in up and port.status == constants.ACTIVE]

    def _settle(self, key: Key, plugged: bool = False) -> None:
        """Looks again after each write, which may have overwritten another server's newer one."""
        plugged |= self._put_off.get(key, False)
        while not self._writes.has(key):
            with snapshot.transaction() as db:
                row = db.row(_TABLES[key.kind], id=key.name)
                status = row and self._status(db, key, row)
            if not row or status == row.status:
                if row and plugged and key.kind == model.PORT and status == constants.ACTIVE:
                    _tell_nova(row)
                self._put_off.pop(key, None)
                return
            plugged = row.status == constants.ERROR
            if not self._writes.in_time(key, functools.partial(_write, key, row, status)):
                break
        self._put_off[key] = plugged

    def _status(self, db: Snapshot, key: Key, row: Row) -> Any:
        if key.kind == model.PORT and not ports.is_guests(row):
            if not row.device_owner.startswith('network:router'):
                return row.status
            return constants.ACTIVE if row.admin_state_up and db.rows('routerports', port_id=row.id) else constants.DOWN
        if key.kind == model.PORT and ports.is_another_drivers(db, row):
            return row.status
        projects = scope.holders(db, key)
        if any(_is_refused(db, project, key) for project in projects):
            return constants.ERROR
        if key.kind in (model.ROUTER, model.NETWORK):
            return constants.ACTIVE
        if key.kind == model.PORT:
            working = {'switch': ports.placement(db, key.name)[0], 'up': bool(row.admin_state_up)}
        else:
            has_way_out = routers.leads_to_port(db, row) and any(
                (self._tern.resource(project, Key(model.ROUTER, row.router_id)) or {}).get('external_network')
                for project in projects) and uplinks.leads_outside(db, row.floating_network_id)
            working = {'port': routers.target(db, row) if has_way_out else None}
        is_so = all(working.values()) and any(
            working.items() <= (self._tern.resource(project, key) or {}).items() for project in projects)
        return constants.ACTIVE if is_so else constants.DOWN


def _is_refused(db: Snapshot, project: str, key: Key) -> bool:
    """A network also answers for what has no status: its subnets, their stand-in routers, and its ports' groups.
    So does a floating IP for its forwardings."""
    if key.kind == model.FLOATING_IP and any(
            marks.is_refused(db, project, Key(model.BALANCER, row.id)) for row in forwardings.of(db, key.name)):
        return True
    if key.kind != model.NETWORK:
        return marks.is_refused(db, project, key)
    names = {key.name, *(subnet.id for subnet in db.rows('subnets', network_id=key.name))}
    return any(name in names or (kind == model.GROUP and scope.has_members_on(db, name, key.name))
               for kind, name in (mark.key for mark in marks.oldest(db, Stage.REFUSED, project)))


def _write(key: Key, row: Row, status: str) -> None:
    """A port goes through ML2, which tells Nova. But ML2 sets no status on a distributed port, or without a binding.
    And Nova would end a boot for an ERROR, which may pass."""
    if (key.kind == model.PORT and status != constants.ERROR
            and row.device_owner != constants.DEVICE_OWNER_DVR_INTERFACE):
        with contextlib.suppress(exceptions.PortBindingNotFound):
            directory.get_plugin().update_port_status(context.get_admin_context(), key.name, status)
            return
    with snapshot.transaction() as db:
        db.execute(f'UPDATE {_TABLES[key.kind]} SET status = :status WHERE id = :id', status=status, id=key.name)
