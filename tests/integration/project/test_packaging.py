"""The installed files, the Debian package, the systemd unit and the Helm chart."""

import re
import shutil
import subprocess

import pytest
from api_requests import TOKEN, send_request
from background_process import BackgroundProcess
from lockstep_command import BINARY, CONNECTOR_CASES_DIRECTORY, PROJECT_ROOT, prepare_job
from postgres_jobs import prepare_database_case
from server_process import find_free_port
from tool_requirements import install_conda_program, require_program

CHART_DIRECTORY = PROJECT_ROOT / "deploy/helm/lockstep"
REQUIRED_VALUES = "--set=store=store,environmentSecret=secrets"
pytestmark = pytest.mark.xdist_group("packaging")


def run_program(*command, directory=None):
    """Returns the standard output and error."""
    result = subprocess.run(command, cwd=directory, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    assert result.returncode == 0, result.stdout
    return result.stdout


def check_quickstart(prefix, directory):
    shutil.copytree(prefix / "share/doc/lockstep/examples/quickstart", directory)
    assert "3 output rows" in run_program(prefix / "bin/lockstep", "run", "job.sql", directory=directory)


def check_node_becomes_ready(directory, arguments, scheme, environment=None):
    """Starts a node with a deployment's `arguments`, but on free loopback ports and with its files in `directory`."""
    ports = {"7470": find_free_port(), "7471": find_free_port()}
    text = re.sub(r"[\d.]+:(747[01])", lambda match: f"127.0.0.1:{ports[match[1]]}", " ".join(arguments))
    text = re.sub(r"--advertise-host=\S+", "--advertise-host=127.0.0.1", text.replace("/var/", f"{directory}/"))
    url = f"{scheme}://127.0.0.1:{ports['7471']}"
    with BackgroundProcess(directory, *text.split(), environment=environment) as node:
        node.wait_until(lambda: "leading 1 node" in node.read_log(), "an election")
        node.wait_until(lambda: send_request(url, "GET", "/readyz")[0] == 200, "readiness")
        node.stop()


@pytest.fixture(scope="module")
def prefix(tmp_path_factory):
    directory = tmp_path_factory.mktemp("prefix")
    run_program("cmake", "--install", BINARY.parent, "--prefix", directory)
    return directory


def test_installed_program_runs_the_installed_example(prefix, tmp_path):
    check_quickstart(prefix, tmp_path / "quickstart")


def test_package_runs_and_depends_on_the_owner_of_every_library(tmp_path, database):
    require_program("dpkg-shlibdeps")
    run_program("cpack", "-B", tmp_path, directory=BINARY.parent)
    (package_path,) = tmp_path.glob("lockstep_*.deb")
    run_program("dpkg-deb", "--extract", package_path, tmp_path / "root")
    check_quickstart(tmp_path / "root/usr", tmp_path / "quickstart")
    prepare_job(CONNECTOR_CASES_DIRECTORY / "parquet_sink", tmp_path / "parquet")
    prepare_database_case("jdbc_sink", tmp_path / "jdbc", database)
    for name in ("parquet", "jdbc"):
        for command in ("run", "verify"):
            run_program(tmp_path / "root/usr/bin/lockstep", command, "job.sql", directory=tmp_path / name)

    dependency_field = run_program("dpkg-deb", "--field", package_path, "Depends")
    dependencies = {entry.split()[0] for entry in re.split("[,|]", dependency_field)}
    assert {"tzdata", "ca-certificates", "libc6"} <= dependencies
    dynamic_section = run_program("readelf", "--dynamic", tmp_path / "root/usr/bin/lockstep")
    assert "RUNPATH" not in dynamic_section
    for library in re.findall(r"Shared library: \[(.+)\]", dynamic_section):
        owners = {line.split(":")[0] for line in run_program("dpkg-query", "--search", f"*/{library}").splitlines()}
        provided_names = run_program("dpkg-query", "--show", "--showformat=${Provides} ", *owners).replace(",", " ")
        assert dependencies & {*owners, *provided_names.split()}, library


def test_unit_is_valid_and_its_command_starts_a_node(prefix, tmp_path):
    unit = (prefix / "lib/systemd/system/lockstep.service").read_text()
    unit_path = tmp_path / "lockstep.service"
    unit_path.write_text(unit.replace("ExecStart=lockstep", f"ExecStart={prefix}/bin/lockstep"))
    assert "lockstep.service" not in run_program(require_program("systemd-analyze"), "verify", unit_path)
    options = re.search(r'"LOCKSTEP_OPTIONS=(.*)"', unit)[1]
    arguments = re.search(r"ExecStart=lockstep (.*)", unit)[1].replace("$LOCKSTEP_OPTIONS", options).split()
    check_node_becomes_ready(tmp_path, arguments, "http")


def test_chart_passes_lint_and_its_arguments_start_a_node(tmp_path):
    helm = install_conda_program("kubernetes-helm", "helm")
    optional_values = "--set=tlsSecret=tls,podMonitor.enabled=true,podMonitor.labels.a=b,extraVolumes[0].name=data"
    run_program(helm, "lint", "--strict", CHART_DIRECTORY, REQUIRED_VALUES)
    run_program(helm, "lint", "--strict", CHART_DIRECTORY, REQUIRED_VALUES, optional_values)
    manifests = run_program(helm, "template", "test", CHART_DIRECTORY, REQUIRED_VALUES)
    arguments = re.findall(r'- "(.*)"', manifests.partition("args:")[2].partition("env:")[0])
    check_node_becomes_ready(tmp_path, arguments, "https", {"LOCKSTEP_TOKEN": TOKEN})
