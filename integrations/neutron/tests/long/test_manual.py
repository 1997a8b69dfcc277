"""Runs the manual's steps to a first port as they are written, with the openstack command."""
import os
import re

from tests.cloud import hypervisors, keystone
from tests.cloud.processes import DRIVER, run, until
from tests.cloud.stack import CloudTest


class ManualTest(CloudTest):
    def test_the_first_port_turns_active(self):
        page = (DRIVER / '../../docs/openstack.md').read_text()
        step = re.search(r'Make a port.*?```sh\n(.*?)(ovs-vsctl.*?)(openstack port show.*?)```', page, re.DOTALL)
        create, plug, show = step.groups()

        def as_user(script):
            return run('sh', '-ec', script, env={**os.environ, **keystone.credentials(self.project.id)}).stdout

        port = as_user(create + 'echo "$id"').split()[-1]
        hypervisors.on('hv-0', 'sh', '-ec', f'id={port}\n{plug}')
        until(lambda: 'ACTIVE' in as_user(show), 'the port is ACTIVE')
