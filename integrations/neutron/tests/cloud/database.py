"""MariaDB, on a socket in the run's own folder."""
import contextlib
import time

import pymysql

from tests.cloud.processes import FOLDER, PATIENCE, Daemon, run

SOCKET = FOLDER / 'mariadb.sock'


def start():
    options = ['--no-defaults', f'--datadir={FOLDER}/mariadb', '--innodb-flush-method=nosync', '--debug-no-sync',
               f'--tmpdir={FOLDER}']  # Each MariaDB that starts deletes the temporary tables that it finds.
    run('mariadb-install-db', *options, '--skip-name-resolve', '--skip-test-db')
    Daemon('mariadb', '/usr/sbin/mariadbd', *options, '--user=root', f'--socket={SOCKET}', '--skip-networking',
           '--skip-ssl', '--max-connections=500').await_ready(_listens)


def _listens():
    with contextlib.suppress(pymysql.OperationalError):
        return sql('SELECT 1', database=None)


def create(name):
    sql(f'CREATE DATABASE {name} CHARACTER SET utf8', database=None)


def url(name, user='root'):
    return f'mysql+pymysql://{user}@localhost/{name}?unix_socket={SOCKET}'


def sql(statement, *arguments, database='neutron'):
    with _connect(database) as connection:
        cursor = connection.cursor()
        cursor.execute(statement, arguments or None)
        return cursor.fetchall()


def for_each(rows, *statements):
    with _connect('neutron') as connection:
        for statement in statements:
            connection.cursor().executemany(statement, rows)


@contextlib.contextmanager
def named_lock(name):
    with _connect('neutron') as connection:
        connection.cursor().execute('DO GET_LOCK(%s, %s)', [name, PATIENCE])
        yield


@contextlib.contextmanager
def open_transaction(statement, *arguments):
    with _connect('neutron') as connection:
        connection.begin()
        connection.cursor().execute(statement, arguments)
        yield


def waits_for_name(user):
    return bool(sql("SELECT 1 FROM information_schema.processlist WHERE state = 'User lock' AND user = %s", user))


def waits_for_row(user):
    time.sleep(0.11)  # InnoDB brings this table up to date only after 0.1 s without a reader.
    return bool(sql('SELECT 1 FROM information_schema.innodb_trx JOIN information_schema.processlist '
                    "ON id = trx_mysql_thread_id WHERE trx_state = 'LOCK WAIT' AND user = %s", user))


def _connect(database):
    return pymysql.connect(unix_socket=str(SOCKET), user='root', database=database, autocommit=True)
