"""The scale benchmarks that run Vireo's queries on the generator source."""

import argparse
import hashlib
import os
import re
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

import kafka_output
from kafka_output import HOUR_BOUNDARY_MS, SINK_NAMES, Output, Stream
from scale_inputs import multiply_vireo_queries
from scale_runs import JobRunner, Report, format_memory

EVENTS_PER_SECOND = 2_000_000
PARTITION_COUNT = 256
SECOND_COUNT = 90
# The most keys that the 40 queries hold at once in 90 s at scale 1, each counted once for each query that holds it.
VIREO_GROUP_COUNT = 9_700_000
# What the reference writes for RECORDED_STREAM: each sink, its row count, and `LC_ALL=C sort | sha256sum` of its rows.
# A line that continues with a time covers only the windows that end before it.
RECORDED_DIGESTS_PATH = Path(__file__).with_name("reference-digests.txt")
RECORDED_STREAM = Stream(EVENTS_PER_SECOND, SECOND_COUNT, 23, PARTITION_COUNT)
ALL_WINDOWS = dict.fromkeys(SINK_NAMES, 1 << 63)


class HourStream(Stream):
    """Starts at 10:58, so that 65 minutes cover one whole hourly window."""

    @property
    def start_ms(self) -> int:
        return HOUR_BOUNDARY_MS - 62 * 60_000


def create_stream(scale: float, seed: int) -> Stream:
    return Stream(round(EVENTS_PER_SECOND * scale), SECOND_COUNT, seed, PARTITION_COUNT)


def compute_cost(report: Report) -> float:
    return float(report["cpu_seconds"] / report["input_events"] * 1e6)


def format_cost(report: Report) -> str:
    event_count, seconds = report["input_events"], report["wall_seconds"]
    return f"{event_count} events in {seconds:.0f} s, {compute_cost(report):.3f} CPU-s per million"


def format_barrier_delay(report: Report) -> str:
    return f"longest checkpoint delay {report['max_barrier_delay_ms']:.0f} ms"


def compute_sink_digest(directory: Path, end_time: str | None) -> list[str]:
    paths = [path for path in directory.glob("*") if not path.name.startswith(("_", "."))]
    rows = subprocess.check_output(["sort", os.devnull, *paths], env=os.environ | {"LC_ALL": "C"}).splitlines(True)
    if end_time:
        rows = [row for row in rows if row.partition(b'"window_end":"')[2] < end_time.encode()]
    return [str(len(rows)), hashlib.sha256(b"".join(rows)).hexdigest()]


def check_vireo_rows(runner: JobRunner, stream: Stream, row_count: int) -> int:
    """Returns the number of compared rows. At scale 1 the reference takes 15 CPU-hours, so one seed is recorded."""
    if stream != RECORDED_STREAM:
        if not (runner.directory / "expected").exists():
            runner.run_reference()
        runner.check_output()
        return row_count
    lines = [line.split(maxsplit=3) for line in RECORDED_DIGESTS_PATH.read_text().splitlines()]
    for sink, *expected in lines:
        actual = compute_sink_digest(runner.directory / "output" / sink, expected[2] if len(expected) > 2 else None)
        if actual != expected[:2]:
            raise ValueError(f"sink {sink} has the row count and digest {actual}, and the reference {expected}")
    return sum(int(fields[1]) for fields in lines)


def run_digested_job(
    runner: JobRunner, stream: Stream, *options: str, observe: Callable[[subprocess.Popen[bytes]], None] | None = None
) -> tuple[Report, Output]:
    """Digests and deletes the output as it appears, because it does not fit on a disk."""
    runner.write_job(stream.build_generator_job())
    with kafka_output.digest_output(runner.directory, stream, "directory", str(runner.directory / "output")):
        report = runner.run_job(*options, observe=observe)
    runner.remove_output()
    return report, Output(runner.directory)


def check_sampled_rows(runner: JobRunner, stream: Stream, output: Output, thread_count: int) -> None:
    """Compares sampled keys with the reference, and every row with a run whose batches and shards differ."""
    sample = kafka_output.compute_watermark_order_sample_output(runner.binary, runner.directory / "sample", stream)
    row_count = kafka_output.compare_digests(output, sample, ALL_WINDOWS, is_sample=True)
    print(f"  {row_count} rows of {output.sampled_key_count} sampled keys equal the reference's")
    _, other_output = run_digested_job(runner, stream, f"--parallelism={thread_count + 2}", "--batch-size=100000")
    row_count = kafka_output.compare_digests(output, other_output, ALL_WINDOWS)
    print(f"  {row_count} rows equal those of a run on {thread_count + 2} threads")


def measure_vireo(runner: JobRunner, arguments: argparse.Namespace) -> None:
    stream = create_stream(arguments.vireo_scale, arguments.seed)
    for node_count, thread_count in [(1, arguments.parallelism), (3, 2)]:
        runner.write_job(stream.build_generator_job())
        report = runner.run_job(f"--nodes={node_count}", f"--parallelism={thread_count}")
        print(f"  {node_count} node(s): {format_cost(report)}, {format_barrier_delay(report)}")
        print(f"  {format_memory(report, VIREO_GROUP_COUNT * arguments.vireo_scale)}")
        row_count = check_vireo_rows(runner, stream, report["output_rows"])
        print(f"  {row_count} of {report['output_rows']} rows were compared, and equal the reference's")


def measure_hour(runner: JobRunner, arguments: argparse.Namespace) -> None:
    stream = HourStream(round(EVENTS_PER_SECOND * arguments.hour_scale), 65 * 60, arguments.seed, PARTITION_COUNT)
    noon_times: dict[str, float] = {}
    resident_mebibytes: dict[int, int] = {}  # The greatest sample in each 10 minutes of event time.

    def observe_progress(process: subprocess.Popen[bytes]) -> None:
        watermark = runner.read_complete_watermark("exchange_1s")
        period = min(max(watermark - stream.start_ms, 0), stream.seconds * 1000) // 600_000
        page_count = int(Path(f"/proc/{process.pid}/statm").read_text().split()[1])
        resident_mebibytes[period] = max(
            resident_mebibytes.get(period, 0), page_count * os.sysconf("SC_PAGESIZE") >> 20
        )
        for sink in SINK_NAMES if watermark >= HOUR_BOUNDARY_MS - 1 else []:
            if sink not in noon_times and runner.read_complete_watermark(sink) >= HOUR_BOUNDARY_MS - 1:
                noon_times[sink] = time.monotonic()

    options = (f"--parallelism={arguments.parallelism}", f"--checkpoint-interval={arguments.hour_checkpoint_interval}")
    report, output = run_digested_job(runner, stream, *options, observe=observe_progress)
    print(f"  {format_cost(report)}, {format_barrier_delay(report)}")
    print(f"  {format_memory(report, VIREO_GROUP_COUNT * arguments.hour_scale)}")
    print(f"  peak RSS in each 10 minutes, MiB: {' '.join(map(str, resident_mebibytes.values()))}")
    flush_seconds = max(noon_times.values()) - min(noon_times.values())
    print(f"  all {len(noon_times)} sinks are complete through noon {flush_seconds:.1f} s after the first")
    check_sampled_rows(runner, stream, output, arguments.parallelism)


def measure_group_growth(runner: JobRunner, arguments: argparse.Namespace) -> None:
    costs = []
    for group_count in (arguments.events, 10 * arguments.events):
        stream = create_stream(round(group_count / VIREO_GROUP_COUNT, 4), arguments.seed)
        report, output = run_digested_job(runner, stream, f"--parallelism={arguments.parallelism}")
        print(f"  {group_count} groups: {format_cost(report)}\n  {format_memory(report, group_count)}")
        costs.append(compute_cost(report))
        check_sampled_rows(
            JobRunner(runner.binary, runner.directory / str(group_count)), stream, output, arguments.parallelism
        )
    print(f"  10 times the groups: {costs[1] / costs[0]:.2f} x the CPU per event")


def measure_query_growth(runner: JobRunner, arguments: argparse.Namespace) -> None:
    """The reference would need 10 CPU-hours at the timed scale, so it checks each job at a hundredth of that scale."""
    reports = {}
    for variation in (None, "windows", "filters"):
        for scale in (arguments.query_scale / 100, arguments.query_scale):
            sql = create_stream(scale, arguments.seed).build_generator_job()
            sql = multiply_vireo_queries(sql, variation) if variation else sql
            runner.write_job(sql)
            options = (f"--parallelism={arguments.parallelism}",)
            if scale < arguments.query_scale:
                runner.run_reference()
            else:
                runner.run_job(f"--parallelism={arguments.parallelism + 2}", "--batch-size=100000")
                runner.keep_output_as_expected()
            reports[variation] = runner.run_checked_job(*options)
        report = reports[variation]
        print(
            f"  {len(re.findall('INSERT INTO', sql))} queries{f' with other {variation}' if variation else ''}: "
            f"{format_cost(report)}, {compute_cost(report) / compute_cost(reports[None]):.2f} x, "
            f"{report['output_rows']} rows"
        )
