"""The jobs that can be recorded, and their SQL after each live edit.

Edit N replaces each edited query by its variant N % VARIANT_COUNT. An odd edit also adds a query with a new sink, which
the next edit removes.
"""

import dataclasses
import re
from typing import NamedTuple

from billing_job import BillingJob
from kafka_output import VIREO_JOB

VARIANT_COUNT = 3
ADDED_SINK = "added"
ADDED_WINDOW_MS = 10_000
BILLING_TTL_SECONDS = 120  # Stands for the workload's hour.
FILE_OPTIONS = re.compile(r"'connector' = 'filesystem', 'path' = '(?:input|output)/(\w+)', 'format' = 'json'")


class EditedQuery(NamedTuple):
    window_ms: int
    filter_column: str  # Variant N counts only the rows in which this column exceeds N.


@dataclasses.dataclass(frozen=True)
class Workload:
    file_sql: str
    table_names: list[str]  # In the order of their declarations.
    edited_queries: dict[str, EditedQuery]  # By sink.
    added_query_input: str
    added_query_delay_ms: int  # Of its watermark, behind that of its tables.
    postgres_sinks: list[str]
    sink_table_indexes: dict[str, list[int]]  # Of the sinks that read more than the first table.

    def list_sinks(self, edit_count: int) -> list[str]:
        added_sinks = [f"{ADDED_SINK}_{number}" for number in range(1, edit_count + 1, 2)]
        return re.findall(r"'output/(\w+)'", self.file_sql) + added_sinks

    def find_statement(self, start: str) -> str:
        (statement,) = re.findall(rf"^{start}\b[^;]*;\n", self.file_sql, re.MULTILINE)
        return str(statement)

    def build_edited_sql(self, edit_number: int) -> str:
        sql = self.file_sql
        for sink in self.edited_queries:
            sql = sql.replace(self._build_variant(sink, 0), self._build_variant(sink, edit_number % VARIANT_COUNT))
        return sql + (self._build_added_query(f"{ADDED_SINK}_{edit_number}") if edit_number % 2 else "")

    def build_reference_sql(self, edit_count: int) -> str:
        """Returns one job with every query of the first `edit_count` edits, each with a sink of its own."""
        sql = self.file_sql + (self._build_added_query(ADDED_SINK) if edit_count else "")
        for sink in self.edited_queries:
            for variant in range(1, min(edit_count + 1, VARIANT_COUNT)):
                statements = self.find_statement(f"CREATE TABLE {sink}") + self._build_variant(sink, variant)
                sql += statements.replace(sink, get_variant_sink(sink, variant))
        return sql

    def _build_variant(self, sink: str, variant: int) -> str:
        statement = self.find_statement(f"INSERT INTO {sink}")
        filtered_count = f"COUNT(*) FILTER (WHERE {self.edited_queries[sink].filter_column} > {variant})"
        return statement.replace("COUNT(*)", filtered_count, 1) if variant else statement

    def _build_added_query(self, sink: str) -> str:
        return f"""
CREATE TABLE {sink} (window_end TIMESTAMP(3), campaign_id INT, bid_count BIGINT)
WITH ('connector' = 'filesystem', 'path' = 'output/{sink}', 'format' = 'json');
INSERT INTO {sink} SELECT window_end, campaign_id, COUNT(*)
FROM TUMBLE(TABLE {self.added_query_input}, DESCRIPTOR(event_time), INTERVAL '{ADDED_WINDOW_MS // 1000}' SECOND)
GROUP BY window_start, window_end, campaign_id;
"""


def get_variant_sink(sink: str, edit_number: int) -> str:
    """Returns the sink of `build_reference_sql` that has the rows of the query of `sink` after that edit."""
    variant = edit_number % VARIANT_COUNT
    return f"{sink}_variant_{variant}" if variant else sink


WORKLOADS = {
    "vireo": Workload(
        re.sub(r"^(EXECUTE STATEMENT SET BEGIN|END;)$", "", VIREO_JOB, flags=re.MULTILINE),
        table_names=["bid"],
        edited_queries={
            "bidder_count_10s": EditedQuery(10_000, "price"),
            "bidder_invoice_1m": EditedQuery(60_000, "price"),
            "bidder_fraud_hold_1m": EditedQuery(60_000, "price"),
        },
        added_query_input="bid",
        added_query_delay_ms=0,
        postgres_sinks=["bidder_invoice_1m", "campaign_invoice_10s", "user_session_10s"],
        sink_table_indexes={},
    ),
    "billing": Workload(
        BillingJob(rate=0, seconds=0, ttl_seconds=BILLING_TTL_SECONDS, seed=0).format_file_sql(),
        table_names=["bids", "wins", "clicks", "rates", "campaigns"],
        edited_queries={
            "invoices": EditedQuery(BILLING_TTL_SECONDS * 1000, "dollars"),
            "click_rates": EditedQuery(60_000, "campaign_id"),
        },
        added_query_input="clicked_bids",
        added_query_delay_ms=BILLING_TTL_SECONDS * 1000 // 2,
        postgres_sinks=["invoices"],
        sink_table_indexes={"invoices": [0, 1, 3, 4], "click_rates": [0, 2]},
    ),
}
