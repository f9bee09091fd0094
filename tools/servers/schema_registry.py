"""Runs Apicurio Registry on loopback, with its schemas in memory. It serves the API of Confluent's schema registry."""

import subprocess
from pathlib import Path
from typing import Self

from server_process import LOOPBACK_HOST, ServerProcess, find_free_port, run_installer

ARTIFACT = "io.apicurio:apicurio-registry-app:2.3.1.Final:tar.gz:all"


class SchemaRegistry:
    """A context manager."""

    def __init__(self, directory: Path) -> None:
        (archive,) = run_installer("install_maven_artifact.sh", ARTIFACT).glob("*.tar.gz")
        subprocess.run(["tar", "--extract", "--file", archive, "--directory", directory], check=True)
        (jar,) = directory.glob("*-runner.jar")
        port = find_free_port()
        self.url = f"http://{LOOPBACK_HOST}:{port}/apis/ccompat/v6"
        options = ["-Xmx512m", "-XX:TieredStopAtLevel=1", f"-Djava.io.tmpdir={directory}"]
        options += [f"-Dquarkus.http.host={LOOPBACK_HOST}", f"-Dquarkus.http.port={port}"]
        java = run_installer("install_jdk.sh") / "bin/java"
        self._server = ServerProcess([java, *options, "-jar", jar], directory / "registry.log", "Listening on")

    def __enter__(self) -> Self:
        self._server.start()
        try:
            self._server.wait_until_ready()
        except BaseException:
            self._server.stop()
            raise
        return self

    def __exit__(self, *_: object) -> None:
        self._server.stop()
