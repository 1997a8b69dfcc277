import itertools
import unittest
from unittest import mock

from networking_tern.client import Unavailable
from networking_tern.db.marks import Stage
from networking_tern.sync import dispatcher


class DispatcherTest(unittest.TestCase):
    now = 0

    def run_for(self, seconds, projects, deliver):
        def thread(target, args, daemon):
            return mock.Mock(start=lambda: target(*args))

        self.enterContext(mock.patch.multiple(dispatcher, snapshot=mock.MagicMock(), threading=mock.Mock(Thread=thread),
                                              time=mock.Mock(monotonic=lambda: self.now), LOG=mock.Mock()))
        self.enterContext(mock.patch.object(dispatcher.delivery, 'deliver', deliver))
        self.enterContext(mock.patch.object(dispatcher.marks, 'projects',
                                            lambda db: {Stage.DELETED: {}} | projects(db)))
        sender = dispatcher.Dispatcher(None)
        while self.now < seconds:
            self.now += 0.25
            sender.step()

    def test_each_of_many_refusals_is_tried_every_30_seconds(self):
        ids, waits = itertools.count(1), []
        refused = [(next(ids), 0) for _ in range(200)]  # Each mark's id, and when it was last tried.

        def deliver(tern, project, retry_through):
            for _, tried in refused[:20]:
                waits.append(self.now - tried)
                refused.append((next(ids), self.now))
            del refused[:20]
            return False

        self.run_for(600, lambda db: {Stage.SEND: {}, Stage.REFUSED: {'p': (refused[0][0], refused[-1][0])}}, deliver)
        self.assertAlmostEqual(30, max(waits), delta=0.5)

    def test_a_revocation_does_not_wait_out_an_earlier_changes_retry_after(self):
        deliver = mock.Mock(side_effect=Unavailable('no room for answers', retry_after=600))
        self.run_for(3, lambda db: {Stage.SEND: {'p': (1, 2)}, Stage.REFUSED: {}}, deliver)
        self.assertEqual(2, deliver.call_count)
