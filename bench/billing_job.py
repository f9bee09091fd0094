"""The billing workload on generator sources, with its times scaled to a given TTL."""

import re
from dataclasses import dataclass

from workload_definitions import read_sql

BIDS_PER_SECOND_AT_SCALE_ONE = 2_000_000
EVENTS_PER_BID = 1.11
INPUT_OPTIONS = re.compile(r"'connector' = 'filesystem', 'path' = 'input/(\w+)'")


@dataclass(frozen=True)
class BillingJob:
    """After ttl_seconds, the deduplication has rate * ttl_seconds keys, and each interval join half as many."""

    rate: int
    seconds: int
    ttl_seconds: int
    seed: int
    partition_count: int = 16

    def format_file_sql(self) -> str:
        sql = read_sql("billing/tables.sql", "billing/invoices.sql", "billing/reports.sql")
        for interval, hours in {"'30' MINUTE": 0.5, "'1' HOUR": 1, "'1' DAY": 24}.items():
            minutes, seconds = divmod(round(hours * self.ttl_seconds), 60)
            sql = sql.replace(interval, f"'{minutes // 60}:{minutes % 60:02}:{seconds:02}' HOUR TO SECOND")
        return sql.replace("'1 h'", f"'{self.ttl_seconds} s'")

    def format_generator_sql(self, is_real_time: bool = False) -> str:
        options = (
            rf"'connector' = 'vireo-generator', 'billing-table' = '\1', 'scan.order' = 'append', "
            f"'partitions' = '{self.partition_count}', 'scale' = '{self.rate / BIDS_PER_SECOND_AT_SCALE_ONE}', "
            f"'duration' = '{self.seconds} s', 'seed' = '{self.seed}', 'real-time' = '{str(is_real_time).lower()}'"
        )
        return INPUT_OPTIONS.sub(options, self.format_file_sql())
