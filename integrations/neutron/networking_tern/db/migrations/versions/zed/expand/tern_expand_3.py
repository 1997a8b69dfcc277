"""Add the gateways' uplinks."""
import sqlalchemy as sa
from alembic import op

revision = 'tern_expand_3'
down_revision = 'tern_expand_2'


def upgrade() -> None:
    op.create_table(
        'tern_uplinks',
        sa.Column('network_id', sa.String(36), sa.ForeignKey('networks.id', ondelete='CASCADE'), primary_key=True),
        sa.Column('switch', sa.VARBINARY(512), primary_key=True),
        sa.Column('linked', sa.Boolean, nullable=False),
        sa.Column('tagged', sa.Boolean, nullable=False))
    # The row with no switch stands for each that has not been heard yet, so that an upgrade stops no traffic.
    op.execute("INSERT INTO tern_uplinks SELECT network_id, '', TRUE, TRUE FROM externalnetworks")
