"""Jobs of release 0.4.0 continue with the present TTL clock, and their earlier steps replay as they ran."""

import subprocess

import pytest
from event_jobs import read_audit, verify_job
from kafka_cluster import KafkaCluster
from kafka_driver import KafkaDriver
from known_bugs import mark_known_bug
from recorded_savepoints import BROKER_SETTINGS, SERVERS_VARIABLE
from ttl_clock_jobs import (
    ARCHIVE_PATH,
    DAY_MS,
    FUTURE_DAYS,
    OPERATOR_KINDS,
    STAMP_ARCHIVE_PATH,
    produce_minutes,
    read_numbers,
    run_until_input,
)

pytestmark = pytest.mark.xdist_group("legacy_ttl_clock")


@pytest.fixture(scope="module")
def recorded_jobs(request, require_micromamba, tmp_path_factory):
    """Returns the directory of the jobs, and a driver of their broker. A parameter names another archive."""
    directory = tmp_path_factory.mktemp("legacy-ttl-clock")
    subprocess.run(["tar", "--extract", "--file", getattr(request, "param", ARCHIVE_PATH)], cwd=directory, check=True)
    with (
        KafkaCluster(directory / "kafka", settings=BROKER_SETTINGS) as cluster,
        KafkaDriver(cluster.get_bootstrap_servers()) as driver,
        pytest.MonkeyPatch.context() as monkeypatch,
    ):
        monkeypatch.setenv(SERVERS_VARIABLE, cluster.get_bootstrap_servers())
        yield directory, driver


@pytest.fixture(params=OPERATOR_KINDS)
def resume_job(request, recorded_jobs):
    def resume_recorded_job(name, event_count, minutes, **fields):
        """Runs the job, which has read `event_count` rows, once for each of `minutes`. Returns its directory."""
        directory = recorded_jobs[0] / f"{name}-{request.param}"
        verify_job(directory)
        for index, minute in enumerate(minutes):
            produce_minutes(recorded_jobs[1], f"{directory.name}-events", [minute], **fields)
            run_until_input(directory, event_count + index + 1, "--operators", request.param)
        verify_job(directory)
        return directory

    return resume_recorded_job


@pytest.mark.parametrize("name", ["untimed", "timed"])
def test_stored_rows_of_a_file_expire_a_ttl_after_the_first_record(name, resume_job):
    directory = resume_job(name, 3, [0, 59, 60], id_=2)
    assert read_numbers(directory, "joined") == [0, 59]


def test_rows_that_have_expired_replay_as_expired(resume_job):
    assert read_numbers(resume_job("expired", 5, [2]), "joined") == []


def test_a_clock_and_passes_in_the_future_return_to_the_present(resume_job):
    directory = resume_job("future", len(FUTURE_DAYS) + 1, [1, 2, 70], id_=10)
    for sink in ("first_rows", "united"):
        assert read_numbers(directory, sink) == [0, 1, 70]
    assert "reset_passes" in [entry["kind"] for entry in read_audit(directory, "--overrides")]


def test_an_earlier_change_of_the_order_keeps_the_clock_of_append_order(resume_job):
    directory = resume_job("reordered", 2, [2, 61], append_delay_ms=DAY_MS)
    assert read_numbers(directory, "first_rows") == [0, 1, 61]


@mark_known_bug(512)
@pytest.mark.parametrize("recorded_jobs", [STAMP_ARCHIVE_PATH], ids=["stamps"], indirect=True)
def test_rows_that_were_stamped_with_their_event_times_live_for_a_whole_ttl(resume_job):
    assert read_numbers(resume_job("stamped", 4, [40], id_=2), "joined") == [0, 40]
