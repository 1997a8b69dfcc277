"""Add the marks, and give this database an id."""
import uuid

import sqlalchemy as sa
from alembic import op

revision = 'tern_expand_1'
down_revision = None
branch_labels = ('expand',)


def upgrade() -> None:
    op.create_table(
        'tern_marks',
        sa.Column('id', sa.BigInteger().with_variant(sa.Integer, 'sqlite'), primary_key=True),
        sa.Column('stage', sa.String(16), nullable=False),
        sa.Column('project', sa.String(255), nullable=False),
        sa.Column('kind', sa.String(32), nullable=False),
        sa.Column('name', sa.String(255), nullable=False),
        sa.Column('reason', sa.Text, nullable=False),
        sa.Index('ix_tern_marks_stage_project', 'stage', 'project'),
        sqlite_autoincrement=True)
    cloud = op.create_table('tern_cloud', sa.Column('id', sa.String(36), primary_key=True))
    op.bulk_insert(cloud, [{'id': str(uuid.uuid4())}])
