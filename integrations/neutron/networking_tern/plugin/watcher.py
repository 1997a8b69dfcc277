"""Follows Tern's events, and makes up for those that were missed."""
import threading
import time

from neutron_lib import context
from neutron_lib.api.definitions import portbindings
from neutron_lib.plugins import directory
from oslo_config import cfg
from oslo_log import log
from oslo_utils import uuidutils

from networking_tern import model
from networking_tern.client import Refused, Tern, Unavailable
from networking_tern.db import marks, snapshot
from networking_tern.db.marks import Mark, Stage
from networking_tern.model import Fields, Key
from networking_tern.plugin import agents, datapaths, gateways, status
from networking_tern.sync import sweep
from networking_tern.translate import virtual_ports

LOG = log.getLogger(__name__)

_TERN_ITSELF = 'operator:(tern)'
# Neutron sends Nova all that is queued in one request, of which Nova takes 112 KiB.
_NOVA_BATCH = 300
_SWITCHES_SECONDS = 10
_UPLINKS_SECONDS = 2


class Watcher:
    def __init__(self, tern: Tern, reporter: status.Reporter) -> None:
        self._tern = tern
        self._reporter = reporter
        self._cursor: str | None = None
        self._blind = True
        self._review_due = threading.Event()
        self._sweep_due = threading.Event()
        self._unannounced: list[str] = []

    def follow(self) -> None:
        try:
            page = self._tern.events(self._cursor)
        except Refused:
            self._blind, self._cursor = True, None
            raise
        except Unavailable:
            self._blind = True
            raise
        if self._cursor is None:
            self._sweep_due.set()
        stale = bool(page.get('up_stale'))
        if self._cursor is None or (self._blind and not stale):
            self._review_due.set()
        for port in page['ports']:
            if uuidutils.is_uuid_like(port['name']):
                self._reporter.port_changed(port['name'], port['up'])
        edits = [op for event in page['events'] if _is_foreign(event) for op in event['ops']
                 if op['kind'] in model.KINDS and uuidutils.is_uuid_like(op['name'])]
        if edits and _mark_edits(edits):
            self._sweep_due.set()
        self._blind, self._cursor = stale, page['cursor']

    def review(self) -> None:
        """A guest may have been replugged while nobody watched, and Nova would wait for it in vain. So afterwards
        Nova hears again of every port that is up. It ignores what it does not wait for."""
        if self._review_due.wait(cfg.CONF.send_events_interval):
            self._review_due.clear()
            try:
                self._unannounced = self._reporter.review_ports()
            except Exception:
                self._review_due.set()
                raise
        for port in self._unannounced[:_NOVA_BATCH]:
            self._reporter.port_changed(port, True)
        del self._unannounced[:_NOVA_BATCH]

    def learn_switches(self) -> None:
        """A switch's first binding may come while Tern is away."""
        agents.report(self._tern, heard=datapaths.learn(self._tern))
        time.sleep(_SWITCHES_SECONDS)

    def learn_uplinks(self) -> None:
        gateways.learn(self._tern)
        time.sleep(_UPLINKS_SECONDS)

    def sweep(self) -> None:
        self._sweep_due.wait(cfg.CONF.tern.sweep_interval)
        self._sweep_due.clear()
        try:
            _finish_bindings()
            found = sweep.sweep(self._tern)
            suspect = found.is_suspect(cfg.CONF.tern.max_strays)
            found.repair(delete=not suspect)
        except Exception:
            self._sweep_due.set()
            raise
        LOG.info('Compared everything with Tern: %d differences', len(found.differences))
        if suspect:
            LOG.error("Tern has %d resources that Neutron's database lacks, so none is deleted. If the database is "
                      "right, run: neutron-tern repair --delete", found.strays)


def _finish_bindings() -> None:
    """Neutron saves a port's host, and binds it in a second transaction. A crash may have come between the two,
    and what made a binding fail may have been mended. But OVN leaves the host of a virtual IP's holder in its port."""
    with snapshot.transaction() as db:
        halfway = db.column(
            "SELECT port_id FROM ml2_port_bindings WHERE vif_type IN ('unbound', 'binding_failed') AND host != '' "
            # A migration is Nova's to finish.
            "AND port_id NOT IN (SELECT port_id FROM ml2_port_bindings WHERE status = 'INACTIVE')")
        virtual = {port for port in halfway if virtual_ports.is_one(db, port)}
    for port in halfway:
        if port in virtual:
            directory.get_plugin().update_port(context.get_admin_context(), port, {'port': {portbindings.HOST_ID: ''}})
        else:
            directory.get_plugin().get_bound_port_context(context.get_admin_context(), port)


def _mark_edits(ops: list[Fields]) -> bool:
    """Has a pass undo what someone else has written in Neutron's tenants. Says if that may have made a stray.
    Only a sweep deletes one, since it alone can tell whether Neutron has lost its data."""
    edited = {(op.get('tenant', marks.ANY_PROJECT), Key(op['kind'], op['name']), op['op']) for op in ops}
    with snapshot.transaction() as db:
        ours = set(filter(db.has_networks, {project for project, _, _ in edited})) | {marks.ANY_PROJECT}
        marks.add(db, (Mark(Stage.SEND, project, key, marks.SPARING) for project, key, _ in edited if project in ours))
    return any(project in ours and verb == 'put' for project, _, verb in edited)


def _is_foreign(event: Fields) -> bool:
    """A pass is known by its fence. A change by hand that also patches the tenant is left to the sweep."""
    ops = event.get('ops', [])
    fenced = any(op['kind'] == model.TENANT and op['op'] == 'patch' for op in ops)
    return bool(ops) and not fenced and event['caller'] != _TERN_ITSELF
