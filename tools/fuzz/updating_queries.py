"""Generates queries that end with GROUP BY, keep-last deduplication or Top-N without a window."""

from dataclasses import replace

from .aggregates import generate_aggregates
from .columns import NUMERIC_KINDS, SCALAR_KINDS, Column, Kind
from .job import Output, Query
from .queries import QueryGenerator
from .relations import DERIVED_STREAM, Relation, join_names


class UpdatingQueryGenerator(QueryGenerator):
    """Each `add_` method returns a relation that starts with its unique key, and the length of that key."""

    def generate_ttl_hint(self, source: Relation) -> str:
        if source.has_open_order or self.draw_flag(0.6):
            return ""
        self.operators.update(("state TTL", DERIVED_STREAM))
        return f"/*+ STATE_TTL('{source.name}' = '{self.timeline.unit * self.random.choice((1, 2, 10))} ms') */ "

    def add_group_aggregate(self, source: Relation, keys: list[Column]) -> tuple[Relation, int]:
        self.operators.add("aggregate without a window")
        names = [self.create_name("a") for _ in range(self.random.randint(1, 8))]
        calls = generate_aggregates(self.random, source.columns, names, None, self.draw_planner_flag(0.2))
        if any(call.is_order_sensitive for call in calls) and not self.check_order_use(source):
            calls = [call for call in calls if not call.is_order_sensitive]
        if hint := self.generate_ttl_hint(source):
            calls = [call for call in calls if not call.is_distinct or "FILTER" not in call.sql]
        self.operators.update(call.function + (" DISTINCT" if call.is_distinct else "") for call in calls)
        items = [f"{call.sql} AS {call.result.name}" for call in calls]
        numbers = [column for column in source.columns if column.kind in NUMERIC_KINDS]
        results = [call.result for call in calls]
        if numbers and not hint and not source.has_open_order and self.draw_flag(0.2):
            self.operators.add("PERCENTILE")
            results.append(Column(self.create_name("a"), Kind.FLOATING, "DOUBLE"))
            percentage = self.random.choice((0, 0.1, 0.5, 0.99, 1))
            items.append(f"PERCENTILE({self.random.choice(numbers).name}, {percentage}) AS {results[-1].name}")
            # Flink and the reference sort a group's values for each row.
            self.max_table_row_count = min(self.max_table_row_count, source.size.compute_max_table_rows(2000))
        # Without a count, Flink omits a change between 0.0 and -0.0. For PERCENTILE that is bug 554.
        if "PERCENTILE" in self.operators or not items or self.draw_flag(0.5):
            results.append(Column(self.create_name("a"), Kind.INTEGER, "BIGINT"))
            items.append(f"COUNT(*) AS {results[-1].name}")
        select = f"SELECT {hint}{join_names(keys, *items)} FROM {source.name}"
        select += f" GROUP BY {join_names(keys)}" if keys else ""
        select += f" HAVING COUNT(*) > {self.random.choice((1, 5))}" if not hint and self.draw_flag(0.15) else ""
        result = replace(source, columns=(*keys, *results))
        return self.add_step(select, result), len(keys)

    def add_updating_rank(self, source: Relation, keys: list[Column]) -> tuple[Relation, int]:
        candidates = [column for column in source.columns if column.kind in SCALAR_KINDS and column not in keys]
        sort_columns = self.random.sample(candidates, min(len(candidates), self.random.choice((0, 0, 1, 1, 2, 3))))
        self.operators.add("Top-N without a window" if sort_columns else "keep-last deduplication")
        order = self.generate_rank_order(sort_columns) or "ts DESC"
        conditions = ("= 1", "<= 1", "= 2", "<= 3", "< 6", "<= 20", "BETWEEN 2 AND 4")
        condition = self.random.choice(conditions if sort_columns else conditions[:2])
        ranks = [] if condition in conditions[:2] else [Column("row_rank", Kind.INTEGER, "BIGINT")]
        time = Column("ts", Kind.TIMESTAMP, self.timeline.get_time_type())
        columns = (*keys, *ranks, *(column for column in source.columns if column not in keys))
        select_list = join_names(columns, f"CAST(ts AS {time.sql_type}) AS ts")
        over = (f"PARTITION BY {join_names(keys)} " if keys else "") + f"ORDER BY {order}"
        result = replace(source, columns=(*columns, time))
        return self.add_ranking(source, select_list, over, f"row_rank {condition}", result), len(keys) + len(ranks)

    def generate_query(self, is_table_aggregate: bool) -> Query:
        source = self.tables[0] if is_table_aggregate else self.generate_stream(self.random.choice((0, 1, 1, 2)))
        keys = self.choose_keys(source)
        # The sink's column must tell all values of a key apart.
        keys = [key for key in keys if key.sql_type or key.kind in (Kind.INTEGER, Kind.STRING)]
        has_primary_key = bool(keys) and self.draw_flag(0.5)
        if has_primary_key:
            condition = " AND ".join(f"{key.name} IS NOT NULL" for key in keys)
            select = f"SELECT {join_names(source.columns, 'ts')} FROM {source.name} WHERE {condition}"
            source = self.add_step(select, source)
        is_rank = not is_table_aggregate and self.draw_flag(0.5) and self.check_order_use(source)
        root, key_count = (self.add_updating_rank if is_rank else self.add_group_aggregate)(source, keys)
        outputs = [
            Output(
                f"{'key' if index < key_count else 'value'}_{index}", column.name, column.sql_type or column.kind.value
            )
            for index, column in enumerate(root.columns)
        ]
        query = self.create_query(root, outputs[key_count:])
        return replace(query, key_outputs=tuple(outputs[:key_count]), has_primary_key=has_primary_key)
