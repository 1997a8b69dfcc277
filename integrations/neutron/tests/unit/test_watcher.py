import unittest
from unittest import mock

from networking_tern.client import Refused, Unavailable
from networking_tern.plugin import watcher

PORT = '0b0e7a52-0b1c-4c55-9f6e-0d0c5f1f7e11'


def page(cursor, **more):
    return {'cursor': cursor, 'events': [], 'ports': [], **more}


class WatcherTest(unittest.TestCase):
    def setUp(self):
        self.enterContext(mock.patch.object(watcher.cfg, 'CONF', send_events_interval=0))
        self.tern, self.reporter = mock.Mock(), mock.Mock(**{'review_ports.side_effect': lambda: [PORT]})
        self.watcher = watcher.Watcher(self.tern, self.reporter)
        self.assertEqual([(PORT, True)], self.told_after(page('a')))
        self.assertEqual([], self.told_after(page('b')))

    def told_after(self, answer):
        self.tern.events.side_effect = [answer]
        self.reporter.reset_mock()
        self.watcher.follow()
        self.watcher.review()
        return [call.args for call in self.reporter.port_changed.call_args_list]

    def test_after_a_410_the_feed_starts_again_and_every_port_is_announced(self):
        self.assertRaises(Refused, self.told_after, Refused(410, {}))
        self.assertEqual([(PORT, True)], self.told_after(page('c')))
        self.tern.events.assert_called_with(None)

    def test_after_an_outage_the_feed_goes_on_and_every_port_is_announced(self):
        self.assertRaises(Unavailable, self.told_after, Unavailable('down'))
        self.assertEqual([], self.told_after(page('c', up_stale=True)))
        self.tern.events.assert_called_with('b')
        self.assertEqual([(PORT, True)], self.told_after(page('d')))

    def test_ports_of_other_clients_are_passed_over(self):
        ports = [{'name': 'web-1', 'up': True}, {'name': PORT, 'up': False}]
        self.assertEqual([(PORT, False)], self.told_after(page('c', ports=ports)))
