"""Begin the branch that `neutron-db-manage upgrade --contract` asks every subproject for."""

revision = 'tern_contract_1'
down_revision = None
branch_labels = ('contract',)


def upgrade() -> None:
    pass
