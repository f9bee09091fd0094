"""Runs Debian's PostgreSQL server on loopback, with its data in a temporary directory."""

import contextlib
import os
import shutil
import signal
import subprocess
import tempfile
import uuid
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from subprocess import PIPE
from typing import Self

from server_process import LOOPBACK_HOST, ServerProcess, find_free_port, wait_until

USER_NAME = "billing"  # Owns each database, and is no superuser.
PASSWORD = "password-of-the-test-server"
PASSWORD_VARIABLE = "BILLING_PASSWORD"


def find_program_directory() -> Path:
    return max(Path("/usr/lib/postgresql").glob("*/bin/postgres")).parent


def build_psql_command(url: str) -> list[str]:
    options = ["--no-psqlrc", "--quiet", "--tuples-only", "--no-align", "--set=ON_ERROR_STOP=1"]
    return [str(find_program_directory() / "psql"), *options, url]


def execute_psql(url: str, sql: str, stderr: int | None = None) -> list[str]:
    """Returns the lines that psql prints."""
    return subprocess.check_output(build_psql_command(url), input=sql.encode(), stderr=stderr).decode().split("\n")[:-1]


@dataclass(frozen=True)
class PostgresDatabase:
    port: int
    name: str
    user_name: str = USER_NAME

    def get_url(self, port: int | None = None) -> str:
        return f"jdbc:postgresql://{LOOPBACK_HOST}:{port or self.port}/{self.name}"

    def get_table_options(self, table_name: str) -> dict[str, str]:
        credentials = {"username": self.user_name, "password": f"${{env:{PASSWORD_VARIABLE}}}"}
        return {"connector": "jdbc", "url": self.get_url(), "table-name": table_name} | credentials

    def execute_sql(self, sql: str) -> list[str]:
        return execute_psql(self._get_libpq_url(), sql)

    @contextlib.contextmanager
    def hold_transaction(self, sql: str) -> Iterator[None]:
        """Runs `sql`, which must print nothing, in a transaction that commits at the end of the context."""
        with subprocess.Popen(
            build_psql_command(self._get_libpq_url()), stdin=PIPE, stdout=PIPE, text=True, bufsize=1
        ) as client:
            assert client.stdin is not None
            assert client.stdout is not None
            client.stdin.write(f"BEGIN; {sql}; SELECT 'done';\n")
            assert client.stdout.readline() == "done\n"
            yield
            client.communicate("COMMIT;\n")
        assert client.returncode == 0

    def count_sessions(self, condition: str = "TRUE") -> int:
        """Counts those of Lockstep that meet `condition`, which is over pg_stat_activity."""
        own_sessions = "datname = current_database() AND application_name = 'lockstep'"
        return self.count_rows(f"pg_stat_activity WHERE {own_sessions} AND {condition}")

    def dump_table(self, table_name: str) -> list[str]:
        """Returns the sorted rows in the text format of COPY."""
        return sorted(self.execute_sql(f"COPY {table_name} TO STDOUT"))

    def count_rows(self, table_name: str) -> int:
        return int(self.execute_sql(f"SELECT count(*) FROM {table_name}")[0])

    def _get_libpq_url(self) -> str:
        return f"postgresql://{self.user_name}:{PASSWORD}@{LOOPBACK_HOST}:{self.port}/{self.name}?client_encoding=UTF8"


class PostgresServer:
    """A context manager that stops the server and deletes its data at the end.

    Besides loopback it listens on `host`, where it admits that host's subnet. With `replication_port`, it is a
    streaming standby of the server that is reachable there.
    """

    def __init__(self, host: str = LOOPBACK_HOST, replication_port: int | None = None) -> None:
        self.port = find_free_port()
        self._is_standby = replication_port is not None
        self._directory = Path(tempfile.mkdtemp(prefix="lockstep-postgres-"))
        runner = ["setpriv", "--pdeathsig=QUIT"]
        if os.geteuid() == 0:  # The server refuses to run as root.
            shutil.chown(self._directory, "postgres")
            runner += ["--reuid=postgres", "--regid=postgres", "--clear-groups"]
        runner += ["env", f"--chdir={self._directory}"]
        if self._is_standby:
            url = f"postgresql://postgres:{PASSWORD}@{LOOPBACK_HOST}:{replication_port}/postgres"
            program, *options = ["pg_basebackup", f"--dbname={url}", "--checkpoint=fast", "--write-recovery-conf"]
        else:
            (self._directory / "password").write_text(PASSWORD)
            program, *options = ["initdb", "--username=postgres", "--pwfile=password", "--auth=scram-sha-256"]
            options += ["--encoding=UTF8", "--no-locale"]
        subprocess.check_output([*runner, find_program_directory() / program, "--no-sync", *options, "--pgdata=data"])
        with (self._directory / "data/pg_hba.conf").open("a") as rules:
            rules.write(f"host all all {host}/24 scram-sha-256\n")
        addresses = ",".join({LOOPBACK_HOST, host})
        settings = [f"--port={self.port}", f"--listen_addresses={addresses}", "--unix_socket_directories="]
        command = [*runner, str(find_program_directory() / "postgres"), "-D", "data", "--timezone=UTC", *settings]
        self._process = ServerProcess(command, self._directory / "log", "ready to accept")

    def __enter__(self) -> Self:
        self.start()
        if not self._is_standby:
            self.execute_as_superuser(f"CREATE USER {USER_NAME} PASSWORD '{PASSWORD}'")
        return self

    def __exit__(self, *_: object) -> None:
        self.crash()
        shutil.rmtree(self._directory)

    def start(self) -> None:
        self._process.start()
        self._process.wait_until_ready()

    def crash(self) -> None:
        """Ends all of the server's processes without a checkpoint."""
        self._process.stop(signal.SIGQUIT)

    def create_database(self) -> PostgresDatabase:
        name = f"test_{uuid.uuid4().hex}"
        self.execute_as_superuser(f"CREATE DATABASE {name} OWNER {USER_NAME}")
        return PostgresDatabase(self.port, name)

    def change_setting(self, name: str, value: str) -> None:
        self.execute_as_superuser(f"ALTER SYSTEM SET {name} = '{value}'; SELECT pg_reload_conf()")
        wait_until(lambda: self.execute_as_superuser(f"SHOW {name}") == [value], f"the value '{value}' of {name}")

    def promote(self) -> None:
        assert self.execute_as_superuser("SELECT pg_promote()") == ["t"]

    def execute_as_superuser(self, sql: str, database_name: str = "postgres") -> list[str]:
        return PostgresDatabase(self.port, database_name, "postgres").execute_sql(sql)
