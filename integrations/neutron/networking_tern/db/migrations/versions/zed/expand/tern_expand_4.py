"""Tell an uplink of a physical network from one of a single external network."""
import sqlalchemy as sa
from alembic import op

revision = 'tern_expand_4'
down_revision = 'tern_expand_3'


def upgrade() -> None:
    op.add_column('tern_uplinks', sa.Column('shared', sa.Boolean, nullable=False, server_default=sa.false()))
