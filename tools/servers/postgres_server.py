"""Runs Debian's PostgreSQL server on loopback, with its data in a temporary directory."""

import os
import shutil
import signal
import subprocess
import tempfile
import uuid
from dataclasses import dataclass
from pathlib import Path
from typing import Self

from server_process import LOOPBACK_HOST, ServerProcess, find_free_port

USER_NAME = "billing"  # Owns each database, and is no superuser.
PASSWORD = "password-of-the-test-server"
PASSWORD_VARIABLE = "BILLING_PASSWORD"


def find_program_directory() -> Path:
    return max(Path("/usr/lib/postgresql").glob("*/bin/postgres")).parent


def execute_psql(url: str, sql: str, stderr: int | None = None) -> list[str]:
    """Returns the lines that psql prints."""
    options = ["--no-psqlrc", "--quiet", "--tuples-only", "--no-align", "--set=ON_ERROR_STOP=1"]
    command = [str(find_program_directory() / "psql"), *options, url]
    return subprocess.check_output(command, input=sql.encode(), stderr=stderr).decode().split("\n")[:-1]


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
        url = f"postgresql://{self.user_name}:{PASSWORD}@{LOOPBACK_HOST}:{self.port}/{self.name}?client_encoding=UTF8"
        return execute_psql(url, sql)

    def dump_table(self, table_name: str) -> list[str]:
        """Returns the sorted rows in the text format of COPY."""
        return sorted(self.execute_sql(f"COPY {table_name} TO STDOUT"))

    def count_rows(self, table_name: str) -> int:
        return int(self.execute_sql(f"SELECT count(*) FROM {table_name}")[0])


class PostgresServer:
    """A context manager that stops the server and deletes its data at the end.

    Besides loopback it listens on `host`, where it admits that host's subnet.
    """

    def __init__(self, host: str = LOOPBACK_HOST) -> None:
        self.port = find_free_port()
        self._directory = Path(tempfile.mkdtemp(prefix="lockstep-postgres-"))
        runner = ["setpriv", "--pdeathsig=QUIT"]
        if os.geteuid() == 0:  # The server refuses to run as root.
            shutil.chown(self._directory, "postgres")
            runner += ["--reuid=postgres", "--regid=postgres", "--clear-groups"]
        runner += ["env", f"--chdir={self._directory}"]
        (self._directory / "password").write_text(PASSWORD)
        options = ["--username=postgres", "--pwfile=password", "--auth=scram-sha-256", "--encoding=UTF8", "--no-locale"]
        subprocess.check_output([*runner, find_program_directory() / "initdb", "--no-sync", *options, "data"])
        with (self._directory / "data/pg_hba.conf").open("a") as rules:
            rules.write(f"host all all {host}/24 scram-sha-256\n")
        addresses = ",".join({LOOPBACK_HOST, host})
        settings = [f"--port={self.port}", f"--listen_addresses={addresses}", "--unix_socket_directories="]
        command = [*runner, str(find_program_directory() / "postgres"), "-D", "data", "--timezone=UTC", *settings]
        self._process = ServerProcess(command, self._directory / "log", "ready to accept connections")

    def __enter__(self) -> Self:
        self.start()
        self._execute_as_superuser(f"CREATE USER {USER_NAME} PASSWORD '{PASSWORD}'")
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
        self._execute_as_superuser(f"CREATE DATABASE {name} OWNER {USER_NAME}")
        return PostgresDatabase(self.port, name)

    def _execute_as_superuser(self, sql: str) -> None:
        PostgresDatabase(self.port, "postgres", "postgres").execute_sql(sql)
