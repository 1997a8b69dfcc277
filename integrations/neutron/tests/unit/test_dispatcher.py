import itertools
import unittest
from unittest import mock

from networking_tern.db.marks import Stage
from networking_tern.sync import dispatcher


class DispatcherTest(unittest.TestCase):
    def test_each_of_many_refusals_is_tried_every_30_seconds(self):
        now, ids = 0, itertools.count(1)
        refused = [(next(ids), now) for _ in range(200)]  # Each mark's id, and when it was last tried.
        waits = []

        def deliver(tern, project, retry_through):
            for _, tried in refused[:20]:
                waits.append(now - tried)
                refused.append((next(ids), now))
            del refused[:20]
            return False

        def projects(db):
            return {Stage.SEND: {}, Stage.REFUSED: {'shop': (refused[0][0], refused[-1][0])}}

        def thread(target, args, daemon):
            return mock.Mock(start=lambda: target(*args))

        self.enterContext(mock.patch.multiple(dispatcher, snapshot=mock.MagicMock(), threading=mock.Mock(Thread=thread),
                                              time=mock.Mock(monotonic=lambda: now)))
        self.enterContext(mock.patch.object(dispatcher.delivery, 'deliver', deliver))
        self.enterContext(mock.patch.object(dispatcher.marks, 'projects', projects))
        sender = dispatcher.Dispatcher(None)
        while now < 600:
            now += 0.25
            sender.step()
        self.assertAlmostEqual(30, max(waits), delta=0.5)
