"""Two requests that overlap leave Tern as Neutron has it. The long run has every pair."""
from tests.cloud.races import RaceCase


class RaceTest(RaceCase):
    def test_a_request_that_began_before_another_committed(self):
        self.race('make association', 'delete floating')
        self.race('allow offices', 'delete offices')
        self.race('detach', 'make association')
        self.race('make port', 'delete subnet')
        self.race('make port', 'make subnet6')
