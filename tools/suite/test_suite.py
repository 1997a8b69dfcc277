"""Tests the division of a run into jobs, and of a machine into their shares."""
import threading
import time
import unittest

import plan
from schedule import on_own_cores


class SuiteTest(unittest.TestCase):
    def test_every_class_is_in_one_job_of_its_own_name(self):
        jobs = plan.java() + plan.COMMANDS
        sources = list(plan.ROOT.glob("*/*/src/test/**/*Test.java"))
        self.assertCountEqual([name.rpartition(".")[2] for job in jobs for name in job.classes],
                              [source.stem for source in sources])
        self.assertEqual(len({job.name for job in jobs}), len(jobs))

    def test_shares(self):
        for cores, shares in {2: [2, 2, 2, 2, 2], 6: [2, 6, 6, 6, 6], 16: [2, 4, 6, 8, 16], 32: [2, 4, 6, 8, 32]}.items():
            self.assertEqual([plan.share(wanted, cores) for wanted in (2, 4, 6, 8, plan.EVERY_CORE)], shares)

    def test_every_job_runs_and_no_two_share_a_core(self):
        jobs = plan.java() + plan.COMMANDS
        for count in 1, 2, 6, 16, 32:
            locks = {core: threading.Lock() for core in range(5, 5 + count)}

            def run(job, cores):
                self.assertGreaterEqual(len(cores), min(job.needs.cores, count))
                self.assertTrue(all(locks[core].acquire(blocking=False) for core in cores))
                time.sleep(0.001)
                for core in cores:
                    locks[core].release()
                return job

            self.assertCountEqual(on_own_cores(jobs, list(locks), run), jobs)


unittest.main()
