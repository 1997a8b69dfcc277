"""Add the switches' datapaths, and the revisions of virtual IPs."""
import sqlalchemy as sa
from alembic import op

revision = 'tern_expand_2'
down_revision = 'tern_expand_1'


def upgrade() -> None:
    op.create_table(
        'tern_datapaths',
        sa.Column('switch', sa.VARBINARY(512), primary_key=True),  # Tern tells capitals apart.
        sa.Column('type', sa.String(16), nullable=False))
    op.create_table(
        'tern_virtual_ips',
        sa.Column('subnet_id', sa.String(36), sa.ForeignKey('subnets.id', ondelete='CASCADE'), primary_key=True),
        sa.Column('ip', sa.String(64), primary_key=True),
        sa.Column('revision', sa.BigInteger, nullable=False))
