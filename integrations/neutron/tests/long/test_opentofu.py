"""OpenTofu, with the stock provider for OpenStack."""
import os
import pathlib
import shutil

from tests.cloud import keystone
from tests.cloud.machines import Machine
from tests.cloud.processes import FOLDER, run
from tests.cloud.stack import CloudTest, await_delivery


class OpenTofuTest(CloudTest):
    def test_builds_a_network_that_works_and_destroys_it(self):
        prefix, folder = pathlib.Path(os.environ['TOFU_PREFIX']), FOLDER / 'tofu'
        folder.mkdir()
        shutil.copy(pathlib.Path(__file__).with_name('network.tf'), folder)
        environment = {**os.environ, **keystone.credentials(self.project.id),
                       'TF_VAR_external_network': self.stack.public['id']}

        def tofu(*arguments):
            run(prefix / 'bin/tofu', *arguments, '-no-color', cwd=folder, env=environment)

        tofu('init', f'-plugin-dir={prefix}/plugins')
        tofu('apply', '-auto-approve')
        port, = self.project.call('GET', 'ports?name=till')
        floating, = self.project.call('GET', 'floatingips?port_id=' + port['id'])
        till = Machine('hv-0')
        till.boot(self.project, port)
        self.stack.outside.await_answer(floating['floating_ip_address'])
        tofu('plan', '-detailed-exitcode')

        till.destroy()
        tofu('destroy', '-auto-approve')
        await_delivery()
        self.assertIsNone(self.tern.call('GET', 'tenants/' + self.project.id))
