"""Reading the Parquet files of Flink, PyArrow and DuckDB."""

import base64
import datetime
import decimal
import json
import random
import re
import shutil
import subprocess
from decimal import Decimal

import duckdb
import pyarrow
import pyarrow.parquet
import pyarrow.parquet.encryption
import pytest
from background_process import RunningJob
from bounded_run import run_bounded
from lockstep_command import (
    BINARY,
    CONNECTOR_CASES_DIRECTORY,
    FAILED_STATUS,
    PROJECT_ROOT,
    prepare_job,
    read_committed_rows,
    run_lockstep,
)

NESTED_COLUMNS = """id BIGINT, label STRING, price DECIMAL(20, 3), created TIMESTAMP(6), absent INT,
  scores MAP<STRING, DOUBLE>, visits ARRAY<ROW<absent DATE, seen TIMESTAMP(6), codes ARRAY<INT>>>"""


def write_parquet_job(directory, columns, query="SELECT * FROM samples", sink_columns=None, options=""):
    (directory / "job.sql").write_text(f"""
        CREATE TABLE samples ({columns})
        WITH ('connector' = 'filesystem', 'path' = 'samples.parquet', 'format' = 'parquet' {options});
        CREATE TABLE copied ({sink_columns or columns})
        WITH ('connector' = 'filesystem', 'path' = 'output/copied', 'format' = 'json');
        INSERT INTO copied {query};""")


def write_samples(directory, columns, **options):
    pyarrow.parquet.write_table(pyarrow.table(columns), directory / "samples.parquet", **options)


def read_copied_rows(directory):
    return sorted(
        map(json.loads, read_committed_rows(directory / "output").get("copied", [])), key=lambda row: row["id"]
    )


def generate_nested_table():
    generator = random.Random(7)

    def make_nullable(value):
        return None if generator.random() < 0.2 else value

    def make_time():
        return make_nullable(datetime.datetime(generator.randrange(1900, 2100), 2, 3, 4, 5, 6, 654321))

    def make_visit():
        codes = [make_nullable(code) for code in range(generator.randrange(3))]
        return make_nullable({"codes": make_nullable(codes), "undeclared": "text", "seen": make_time()})

    rows = [
        {
            "visits": make_nullable([make_visit() for _ in range(generator.randrange(3))]),
            "id": index,
            "label": make_nullable("é" * generator.randrange(12)),
            "price": make_nullable(Decimal(generator.randrange(-9999, 9999)) / 100),
            "created": make_time(),
            "scores": make_nullable({key: make_nullable(0.5) for key in "ab"[: generator.randrange(3)]}),
        }
        for index in range(9000)
    ]
    time_type = pyarrow.timestamp("us")
    visit_fields = {"codes": pyarrow.large_list(pyarrow.int8()), "undeclared": pyarrow.string(), "seen": time_type}
    types = {
        "visits": pyarrow.list_(pyarrow.struct(visit_fields)),
        "id": pyarrow.uint32(),
        "label": pyarrow.dictionary(pyarrow.int32(), pyarrow.string()),
        "price": pyarrow.decimal128(6, 2),
        "created": time_type,
        "scores": pyarrow.map_(pyarrow.string(), pyarrow.float32()),
    }
    return rows, pyarrow.Table.from_pylist(rows, pyarrow.schema(types))


def convert_to_output(value):
    if isinstance(value, list):
        return list(map(convert_to_output, value))
    if isinstance(value, dict):
        fields = {key: convert_to_output(field) for key, field in value.items() if key != "undeclared"}
        return fields | ({"absent": None} if value.keys() & {"id", "seen"} else {})
    return {Decimal: float, datetime.datetime: str}.get(type(value), lambda same: same)(value)


@pytest.mark.parametrize("command", [["reference"], ["run", "--nodes", 2, "--parallelism", 2]])
def test_files_of_flink_give_the_rows_that_flink_read(tmp_path, command):
    prepare_job(CONNECTOR_CASES_DIRECTORY / "parquet_source", tmp_path)
    run_lockstep(tmp_path, *command, "job.sql")
    expected_rows = read_committed_rows(CONNECTOR_CASES_DIRECTORY / "parquet_source/expected")
    assert len(expected_rows) == 4
    assert read_committed_rows(tmp_path / "output") == expected_rows


@pytest.mark.parametrize("writer", ["pyarrow", "pyarrow_int96", "duckdb"])
def test_nested_values_are_found_by_name(tmp_path, writer):
    rows, table = generate_nested_table()
    if writer == "duckdb":
        duckdb.from_arrow(table).write_parquet(str(tmp_path / "samples.parquet"))
    else:
        options = {"use_deprecated_int96_timestamps": True, "data_page_version": "2.0", "compression": "zstd"}
        write_samples(
            tmp_path, table, row_group_size=5000, data_page_size=999, **(options if "int96" in writer else {})
        )
    write_parquet_job(tmp_path, NESTED_COLUMNS, options=", 'scan.skip.records' = 'samples.parquet:3-4'")
    run_lockstep(tmp_path, "run", "job.sql", "--parallelism", 2)
    assert read_copied_rows(tmp_path) == convert_to_output(rows[:3] + rows[5:])
    run_lockstep(tmp_path, "verify", "job.sql")
    assert len(run_lockstep(tmp_path, "audit", "job.sql", "--records").stdout.splitlines()) == 2


@pytest.mark.parametrize(
    ("values", "declared_type", "expected_error"),
    [
        (["1"], "INT", "has the type string in the file, which its declared type INT cannot hold"),
        ([Decimal("1.25")], "DECIMAL(5, 1)", "has the type decimal128(3, 2) in the file"),
        ([[1]], "INT", "has the type list<"),
        ([2**31], "INT", "has the value 2147483648, which its declared type INT cannot hold"),
        ([Decimal("123.5")], "DECIMAL(3, 1)", "has the value 1235E-1"),
        ([b"\xff"], "STRING", "has text that is not valid UTF-8"),
    ],
)
def test_value_outside_its_declared_type_fails_the_job(tmp_path, values, declared_type, expected_error):
    write_samples(tmp_path, {"id": values})
    write_parquet_job(tmp_path, f"id {declared_type}")
    error = run_lockstep(tmp_path, "run", "job.sql", expected_status=FAILED_STATUS).stderr
    assert f"partition 0, offset 0 (file {tmp_path}/samples.parquet): column 'id' {expected_error}" in error


def test_damage_fails_the_job_unless_its_column_is_unused(tmp_path):
    options = {"compression": "none", "write_page_checksum": True, "write_statistics": False}
    write_samples(tmp_path, {"id": [1], "note": ["original"]}, **options)
    path = tmp_path / "samples.parquet"
    content = path.read_bytes()
    write_parquet_job(tmp_path, "id INT, note STRING")
    for damaged_content in (b"", content[:-3], content.replace(b"original", b"modified")):
        path.write_bytes(damaged_content)
        error = run_lockstep(tmp_path, "run", "job.sql", expected_status=FAILED_STATUS).stderr
        assert "samples.parquet): cannot read the Parquet file" in error
    write_parquet_job(tmp_path, "id INT, note STRING", "SELECT 7, 'constant' FROM samples")
    run_lockstep(tmp_path, "run", "job.sql")
    assert read_copied_rows(tmp_path) == [{"id": 7, "note": "constant"}]


class PlainKeyClient(pyarrow.parquet.encryption.KmsClient):
    def wrap_key(self, key_bytes, master_key_identifier):
        return base64.b64encode(key_bytes)


def test_encrypted_column_fails_the_job_unless_it_is_unused(tmp_path):
    encryption = pyarrow.parquet.encryption
    configuration = encryption.EncryptionConfiguration("footer", column_keys={"key": ["note"]}, plaintext_footer=True)
    factory = encryption.CryptoFactory(lambda _: PlainKeyClient())
    properties = factory.file_encryption_properties(encryption.KmsConnectionConfig(), configuration)
    write_samples(tmp_path, {"id": [1], "note": ["secret"]}, encryption_properties=properties)
    write_parquet_job(tmp_path, "id INT, note STRING")
    error = run_lockstep(tmp_path, "run", "job.sql", expected_status=FAILED_STATUS).stderr
    assert re.search(r"samples.parquet\): cannot read the Parquet file: column 'note': .*crypt", error)
    write_parquet_job(tmp_path, "id INT, note STRING", "SELECT id, 'constant' FROM samples")
    run_lockstep(tmp_path, "run", "job.sql")
    assert read_copied_rows(tmp_path) == [{"id": 1, "note": "constant"}]


def test_bigint_takes_the_number_of_a_timestamp_unless_it_is_int96(tmp_path):
    columns = {"id": [1], "append_time": pyarrow.array([1767225600123], pyarrow.timestamp("ms", "UTC"))}
    write_parquet_job(tmp_path, "id INT, append_time BIGINT")
    write_samples(tmp_path, columns, use_deprecated_int96_timestamps=True)
    assert "BIGINT cannot hold" in run_lockstep(tmp_path, "run", "job.sql", expected_status=FAILED_STATUS).stderr
    write_samples(tmp_path, columns)
    run_lockstep(tmp_path, "run", "job.sql")
    assert read_copied_rows(tmp_path) == [{"id": 1, "append_time": 1767225600123}]


@pytest.mark.parametrize("declares_map", [True, False])
def test_map_may_have_optional_keys(tmp_path, declares_map):
    """PyArrow writes no such map, so a list with equal levels is relabeled in Thrift's compact protocol."""
    entry = pyarrow.field("element", pyarrow.struct({"key": pyarrow.string(), "value": pyarrow.int32()}), False)
    labels = pyarrow.array([[("a", 1), ("b", None)], [], None], pyarrow.list_(entry))
    write_samples(tmp_path, {"id": range(3), "labels": labels}, store_schema=False)
    path = tmp_path / "samples.parquet"
    content = path.read_bytes()
    footer_start = len(content) - 8 - int.from_bytes(content[-8:-4], "little")
    footer = content[footer_start:-8]
    for original, replacement in [
        (b"\x19\x7c", b"\x19\x6c"),  # The number of schema elements.
        (b"labels\x15\x02\x15\x06\x4c\x3c", b"labels\x15\x02\x15\x02\x4c\x2c"),  # MAP instead of LIST.
        (b"list\x15\x02\x00\x35\x00\x18\x07element", b"list"),  # The repeated group holds the key and the value.
    ]:
        assert original in footer
        footer = footer.replace(original, replacement, 1)
    path.write_bytes(content[:footer_start] + footer + len(footer).to_bytes(4, "little") + b"PAR1")
    write_parquet_job(tmp_path, "id INT, labels MAP<STRING, INT>" if declares_map else "id INT")
    run_lockstep(tmp_path, "run", "job.sql")
    expected_labels = [{"a": 1, "b": None}, {}, None] if declares_map else [None] * 3
    assert [row.get("labels") for row in read_copied_rows(tmp_path)] == expected_labels


def test_only_nested_fields_match_in_another_letter_case(tmp_path):
    detail = {"pricemicros": 5, "code": 1, "CODE": 2}
    write_samples(tmp_path, {"id": [1], "label": ["a"], "detail": [detail], "visits": [[{"SEEN": 7}]]})
    columns = "id INT, LABEL STRING, detail ROW<priceMicros INT, CODE INT>, visits ARRAY<ROW<seen INT>>"
    write_parquet_job(tmp_path, columns)
    run_lockstep(tmp_path, "run", "job.sql")
    expected_row = {"id": 1, "LABEL": None, "detail": {"priceMicros": 5, "CODE": 2}, "visits": [{"seen": 7}]}
    assert read_copied_rows(tmp_path) == [expected_row]


@pytest.mark.parametrize("stored_name", ["priceMicros", "pricemicros"])
def test_a_nested_field_belongs_to_the_declared_field_with_its_exact_name(tmp_path, stored_name):
    write_samples(tmp_path, {"id": [1], "detail": [{stored_name: 5}]})
    write_parquet_job(tmp_path, "id INT, detail ROW<priceMicros INT, pricemicros INT>")
    run_lockstep(tmp_path, "run", "job.sql")
    expected_detail = {"priceMicros": None, "pricemicros": None} | {stored_name: 5}
    assert read_copied_rows(tmp_path) == [{"id": 1, "detail": expected_detail}]


@pytest.mark.parametrize("stored_row_count", [0, 20, 63])
def test_row_count_is_that_of_the_row_groups(tmp_path, stored_row_count):
    write_samples(tmp_path, {"id": range(60)}, row_group_size=20)
    path = tmp_path / "samples.parquet"
    # FileMetaData.num_rows in Thrift's compact protocol, before the list of three row groups.
    original, replacement = (bytes([0x16, 2 * count, 0x19, 0x3C]) for count in (60, stored_row_count))
    path.write_bytes(path.read_bytes().replace(original, replacement))
    assert pyarrow.parquet.read_metadata(path).num_rows == stored_row_count
    write_parquet_job(tmp_path, "id INT")
    run_lockstep(tmp_path, "run", "job.sql")
    assert read_copied_rows(tmp_path) == [{"id": index} for index in range(60)]


def test_skip_entry_does_not_apply_to_a_corrected_file(tmp_path):
    def write_job(options):
        write_parquet_job(tmp_path, "id STRING", "SELECT CAST(id AS INT) FROM samples", "id INT", options)

    write_samples(tmp_path, {"id": ["one", "2"]})
    write_job("")
    error = run_lockstep(tmp_path, "run", "job.sql", expected_status=FAILED_STATUS).stderr
    write_job(", 'scan.skip.records' = " + re.search(r"'samples.parquet:0@\w+'", error)[0])
    write_samples(tmp_path, {"id": ["1", "2"]})
    assert "does not match file" in run_lockstep(tmp_path, "run", "job.sql", expected_status=FAILED_STATUS).stderr
    write_samples(tmp_path, {"id": ["one", "2"]})
    run_lockstep(tmp_path, "run", "job.sql")
    assert read_copied_rows(tmp_path) == [{"id": 2}]


@pytest.mark.parametrize("edits_columns", [False, True])
def test_resume_within_a_row_group_refuses_another_file(tmp_path, edits_columns):
    # The generator holds the union's watermark, so the job stops among the last rows, which are a second apart.
    seconds = [max(index - 55000, 0) for index in range(60000)]
    times = [datetime.datetime(2025, 1, 1) + datetime.timedelta(seconds=second) for second in seconds]
    columns = {"id": range(len(times)), "created": times, "region": [1] * len(times)}
    options = {"row_group_size": 25000, "use_deprecated_int96_timestamps": True, "compression": "none"}
    write_samples(tmp_path, columns, **options)
    shutil.copy(tmp_path / "samples.parquet", tmp_path / "original")

    def write_job(is_real_time):
        query = """WITH merged AS (SELECT id, created FROM samples UNION ALL SELECT -1, event_time FROM bid)
            SELECT id, window_start FROM TUMBLE(TABLE merged, DESCRIPTOR(created), INTERVAL '1' SECOND)
            GROUP BY window_start, window_end, id"""
        sink_columns = "id INT, created TIMESTAMP(3)"
        source_columns = f"{sink_columns}, region INT, WATERMARK FOR created AS created"
        write_parquet_job(tmp_path, source_columns, query, sink_columns)
        (tmp_path / "job.sql").write_text(f"""
            CREATE TABLE bid (event_time TIMESTAMP(3), WATERMARK FOR event_time AS event_time)
            WITH ('connector' = 'vireo-generator', 'scale' = '0.0002', 'partitions' = '8', 'duration' = '300 s',
              'real-time' = '{is_real_time}', 'start-time' = '2025-01-01 00:00:00');
            {(tmp_path / "job.sql").read_text()}""")

    write_job(is_real_time="true")
    with RunningJob(tmp_path) as job:
        job.wait_until(lambda: len(read_copied_rows(tmp_path)) > 55000, "the first window")
    write_job(is_real_time="false")
    arguments = ["run", "job.sql", *(["--allow-changes"] if edits_columns else [])]
    if edits_columns:
        with (tmp_path / "job.sql").open("a") as file:
            file.write("""
                CREATE TABLE regions (window_start TIMESTAMP(3), region INT) WITH ('connector' = 'blackhole');
                INSERT INTO regions SELECT window_start, MAX(region)
                FROM TUMBLE(TABLE samples, DESCRIPTOR(created), INTERVAL '1' SECOND)
                GROUP BY window_start, window_end;""")
    write_samples(tmp_path, columns | {"id": range(1, len(times) + 1)})
    assert "the file was changed" in run_lockstep(tmp_path, *arguments, expected_status=FAILED_STATUS).stderr
    # These rows are in one row group, on either side of the checkpoint.
    swapped_ids = [{51000: 59000, 59000: 51000}.get(index, index) for index in columns["id"]]
    write_samples(tmp_path, columns | {"id": swapped_ids}, **options)
    footers = [pyarrow.parquet.read_metadata(tmp_path / name) for name in ("original", "samples.parquet")]
    assert footers[0].equals(footers[1])
    assert "the file was changed" in run_lockstep(tmp_path, *arguments, expected_status=FAILED_STATUS).stderr
    shutil.copy(tmp_path / "original", tmp_path / "samples.parquet")
    run_lockstep(tmp_path, *arguments, "--nodes", 2, "--parallelism", 2)
    expected_rows = [{"id": index, "created": str(time)} for index, time in enumerate(times)]
    assert [row for row in read_copied_rows(tmp_path) if row["id"] >= 0] == expected_rows


@pytest.mark.parametrize(("file_count", "row_count"), [(1, 680_000), (200, 3400)])
def test_input_of_ten_times_the_memory_limit(tmp_path, file_count, row_count):
    schema = pyarrow.schema({"id": pyarrow.int64(), "note": pyarrow.string(), "created": pyarrow.timestamp("ms")})
    notes = pyarrow.chunked_array([pyarrow.array([None, "x" * 4000] * 1700)] * (row_count // 3400))
    table = pyarrow.table([range(row_count), notes, range(row_count)], schema=schema)
    options = {"use_dictionary": False, "compression": "zstd", "write_batch_size": 64}
    pyarrow.parquet.write_table(table, tmp_path / "original", row_group_size=row_count // 2, **options)
    (tmp_path / "samples.parquet").mkdir()
    for index in range(file_count):
        shutil.copy(tmp_path / "original", tmp_path / "samples.parquet" / str(index))
    columns = "id BIGINT, note STRING, created TIMESTAMP(3), WATERMARK FOR created AS created"
    query = """SELECT SUM(id), SUM(CHAR_LENGTH(note)) FROM TUMBLE(TABLE samples, DESCRIPTOR(created), INTERVAL '1' DAY)
        GROUP BY window_start, window_end"""
    write_parquet_job(tmp_path, columns, query, "id BIGINT, text_size BIGINT")
    run_bounded(
        tmp_path, "run", "job.sql", "--parallelism", 2, "--memory-limit", "128MiB", max_resident_bytes=128 << 20
    )
    assert read_copied_rows(tmp_path) == [{"id": file_count * sum(range(row_count)), "text_size": 680_000 * 2000}]


FLAT_COLUMNS = """id INT, small SMALLINT, large BIGINT, ratio FLOAT, label STRING, price DECIMAL(7, 2),
  total DECIMAL(15, 2), balance DECIMAL(38, 0)"""


def generate_flat_table(row_count):
    """Ranges of rows alternate between no, some and only NULL values, and between few and many distinct ones."""
    generator = random.Random(row_count)

    def generate_column(make_value, arrow_type):
        numbers = [generator.randint(-1, [-1, 1, 30000][row // 700 % 3]) for row in range(row_count)]
        is_null = [generator.random() < [0, 0, 0, 0.3, 1][row // 1100 % 5] for row in range(row_count)]
        return pyarrow.array(map(make_value, numbers), arrow_type).take(
            pyarrow.array([None if flag else row for row, flag in enumerate(is_null)])
        )

    return pyarrow.table(
        {
            "id": pyarrow.array(range(row_count), pyarrow.int32()),
            "small": generate_column(int, pyarrow.int16()),
            "large": generate_column(lambda number: number % 2**32, pyarrow.uint32()),
            "ratio": generate_column(lambda number: number / 4, pyarrow.float32()),
            "label": generate_column(lambda number: f"{number}é"[: number % 1000] * (number % 7), pyarrow.string()),
            "price": generate_column(decimal.Decimal, pyarrow.decimal128(7, 2)),
            "total": generate_column(lambda number: decimal.Decimal(number << 20), pyarrow.decimal128(15, 2)),
            "balance": generate_column(lambda number: decimal.Decimal(number << 100), pyarrow.decimal128(38, 0)),
        }
    )


@pytest.mark.parametrize(
    "options",
    [
        {},
        {"dictionary_pagesize_limit": 3000, "data_page_size": 500, "write_batch_size": 77, "row_group_size": 7001},
        {
            "data_page_version": "2.0",
            "store_decimal_as_integer": True,
            "max_rows_per_page": 300,
            "write_page_checksum": True,
        },
        {"use_dictionary": False, "compression": "none"},
        {"use_dictionary": False, "column_encoding": {"small": "DELTA_BINARY_PACKED", "label": "DELTA_BYTE_ARRAY"}},
    ],
)
def test_flat_columns_have_the_values_that_pyarrow_wrote(tmp_path, options):
    table = generate_flat_table(12000)
    write_samples(tmp_path, table, **options)
    write_parquet_job(tmp_path, FLAT_COLUMNS)
    run_lockstep(tmp_path, "run", "job.sql", "--parallelism", 2)
    rows = [
        json.loads(line, parse_float=decimal.Decimal) for line in read_committed_rows(tmp_path / "output")["copied"]
    ]
    assert sorted(rows, key=lambda row: row["id"]) == table.to_pylist()


@pytest.mark.parametrize("compression", ["none", "snappy"])
def test_damaged_pages_never_crash_the_reader(tmp_path, compression):
    write_samples(tmp_path, generate_flat_table(1450), compression=compression)
    write_parquet_job(tmp_path, FLAT_COLUMNS)
    content = (tmp_path / "samples.parquet").read_bytes()
    generator = random.Random(1)
    statuses = set()
    for index in range(25):
        damaged = bytearray(content)
        for _ in range(8):
            damaged[generator.randrange(len(content) - 8 - int.from_bytes(content[-8:-4], "little"))] = (
                generator.randrange(256)
            )
        (tmp_path / "samples.parquet").write_bytes(damaged)
        command = [BINARY, "reference", "job.sql", "--output-directory", f"output-{index}"]
        statuses.add(subprocess.run(command, cwd=tmp_path, capture_output=True, timeout=120).returncode)
    assert statuses - {0} == {FAILED_STATUS}


def test_a_map_with_an_optional_key_is_read(tmp_path):
    """Athena and older Trino write such maps. PyArrow cannot, so the file is a LIST that is relabeled in its footer."""
    shutil.copy(PROJECT_ROOT / "tests/parquet/optional_map_key.parquet", tmp_path / "samples.parquet")
    columns = "id BIGINT, labels MAP<STRING, STRING>"
    write_parquet_job(tmp_path, columns, "SELECT id, labels['site'] FROM samples", "id BIGINT, site STRING")
    run_lockstep(tmp_path, "run", "job.sql")
    assert read_copied_rows(tmp_path) == [{"id": 0, "site": "news"}, {"id": 1, "site": "sport"}]
