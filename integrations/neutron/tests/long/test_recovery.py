"""Lost history and lost databases."""
from tests.cloud import database
from tests.cloud.api import PORT
from tests.cloud.processes import until
from tests.cloud.stack import CloudTest, NeutronServer, await_delivery, make_database


class RecoveryTest(CloudTest):
    def test_a_neutron_with_a_new_database_deletes_nothing(self):
        port = self.project.port(self.project.subnet())
        await_delivery()
        make_database('empty')
        stranger = NeutronServer(self.tern, PORT + 2, 'empty')
        stranger.start()
        self.addCleanup(stranger.kill)
        until(lambda: 'Compared everything with Tern: 0 ' in stranger.daemon.log.read_text(), 'it has swept')
        self.assertTrue(self.tern.get(self.project, 'ports', port))

    def test_ports_that_the_database_has_lost_stay_until_an_operator_says(self):
        subnet = self.project.subnet()
        self.project.call('POST', 'ports', {'ports': [{'network_id': subnet['network_id']}] * 25})
        await_delivery()
        self.neutron.kill()
        database.sql('DELETE FROM ports WHERE network_id = %s', subnet['network_id'])
        self.neutron.start()
        until(lambda: 'so none is deleted' in self.neutron.daemon.log.read_text(), 'the sweep has stopped short')
        await_delivery()
        self.assertEqual(25, len(self.tern.items(self.project, 'ports')))

        self.assertEqual(0, self.neutron.command('repair', '--delete').returncode)
        self.assert_in_step()
        self.assertFalse(self.tern.items(self.project, 'ports'))

    def test_nova_hears_of_a_guest_that_was_replugged_while_no_controller_ran(self):
        guest = self.announced_guest()
        self.tern.command('chaos', 'kill', 'controllers')
        with self.nova_waiting_for(guest.port):
            guest.unplug(guest.port['id'])
            guest.plug(guest.port['id'], guest.port['mac_address'])
            self.tern.command('chaos', 'mend')
            self.tern.command('up')
