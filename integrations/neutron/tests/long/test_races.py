"""Races each deletion and update against each request that refers to the same thing, in both orders."""
import itertools
import random

from tests.cloud.races import EDITS, REFERENCES, RaceCase, needs

PAIRS = [pair for reference, edit in itertools.product(REFERENCES, EDITS)
         if set(needs(REFERENCES[reference])) & set(needs(EDITS[edit])) - {'outside'}
         for pair in itertools.permutations((reference, edit))]


class RaceTest(RaceCase):
    def test_both_read_before_either_commits(self):
        for pair in PAIRS:
            self.race(*pair)

    def test_one_falls_between_the_transactions_of_the_other(self):
        for pair in PAIRS:
            self.race(*pair, lead=random.uniform(0, 0.3))
