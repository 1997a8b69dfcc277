from alembic import context
from oslo_db.sqlalchemy import engines


def migrate(**target: object) -> None:
    context.configure(version_table='tern_alembic_version', **target)
    with context.begin_transaction():
        context.run_migrations()


url = context.config.neutron_config.database.connection
if context.is_offline_mode():
    migrate(url=url)
else:
    with engines.create_engine(url).begin() as connection:
        migrate(connection=connection)
