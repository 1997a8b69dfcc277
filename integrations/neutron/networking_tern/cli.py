"""The command neutron-tern, which reads the same configuration files as Neutron."""
import sys
from typing import Any

from oslo_config import cfg
from oslo_db import exception as db_exception

from networking_tern import config
from networking_tern.client import Refused, Unavailable
from networking_tern.db import marks, snapshot
from networking_tern.sync import sweep
from networking_tern.sync.comparison import Pair
from networking_tern.takeover import announcements, obstacles, way_back


def _add_commands(commands: Any) -> None:
    commands.add_parser('diff', help='List where Tern differs from Neutron, and why. Exits with 1 if it does.')
    repair = commands.add_parser('repair', help="Have Neutron's servers mend those differences now.")
    repair.add_argument('--delete', action='store_true', help='Also delete what Neutron no longer has, however much.')
    commands.add_parser('check', help='List what would not work on Tern, while another backend still serves. '
                                      'Exits with 1 if there is any.')
    commands.add_parser('ovn-diff', help='On the way back, list what OVN would get wrong. Exits with 1 if any.')
    announce = commands.add_parser('announcements', help="Print the frames that tell guests their routers' new MAC, "
                                                         'for tern-attach --announce.')
    announce.add_argument('--to', choices=['tern', 'ovn'], required=True, help='The backend that takes over.')


def _describe(pair: Pair) -> str:
    if pair.stray:
        return 'only in Tern'
    if not pair.held:
        return 'only in Neutron'
    if not pair.labelled:
        return "lacks the driver's label"
    return 'differs in ' + ', '.join(name for name, value in (pair.wanted or {}).items() if not pair.has({name: value}))


def _check(_: Any) -> int:
    cfg.CONF.register_opt(cfg.ListOpt('service_plugins', default=[]))
    cfg.CONF.register_opt(cfg.ListOpt('extension_drivers', default=[]), 'ml2')
    with snapshot.transaction() as db:
        found = list(obstacles.find(db.connection))
    print('\n'.join(found) or 'Nothing stands in the way.')
    return 1 if found else 0


def _compare_with_ovn(_: Any) -> int:
    with snapshot.transaction() as db:
        found = list(way_back.differences(db))
    for line in found:
        print(line)
    return 1 if found else 0


def _announce(command: Any) -> int:
    with snapshot.transaction() as db:
        for port, frame in announcements.frames(db, to_tern=command.to == 'tern'):
            print(port, frame.hex())
    return 0


def _compare(command: Any) -> int:
    found = sweep.sweep(config.connect())
    with snapshot.transaction() as db:
        reasons = {(mark.project, mark.key): mark.reason for mark in marks.oldest(db, marks.Stage.REFUSED)}
    for project, key, pair in found.differences:
        reason = pair.problem or reasons.get((project, key))
        print(f'project {project}, {key}:', f'refused: {reason}' if reason else _describe(pair))
    if command.name == 'repair':
        found.repair(command.delete)
        return 0
    return 1 if found.differences else 0


def main() -> int:
    cfg.CONF.register_cli_opt(cfg.SubCommandOpt('command', handler=_add_commands))
    try:
        config.load(sys.argv[1:])
        command = cfg.CONF.command
        verbs = {'check': _check, 'ovn-diff': _compare_with_ovn, 'announcements': _announce}
        return verbs.get(command.name, _compare)(command)
    except (cfg.Error, db_exception.DBError, db_exception.CantStartEngineError, OSError, Refused, Unavailable) as error:
        print(f'neutron-tern: {error}', file=sys.stderr)
        return 2
