"""Generates queries over the whole supported SQL surface, and notes where Flink leaves their result open."""

from collections.abc import Iterator, Sequence
from dataclasses import replace
from random import Random

from .aggregates import AggregateCall, generate_aggregates
from .columns import SCALAR_KINDS, Column, Kind
from .expressions import generate_condition, generate_expression
from .job import Output, Query
from .relations import DERIVED_STREAM, TIMER_ORDER, Relation, Window, join_names
from .tables import Timeline, format_interval
from .timer_queries import add_over_aggregate, add_temporal_join

ATTACHED_SESSION = "a SESSION that may be assigned before its aggregate"
JOIN_TYPES = ("INNER", "INNER", "LEFT", "RIGHT", "FULL")
MAX_RELATION_ROW_COUNT = 2_000_000
# The assumed ratio of output to input rows of an operator that emits a few rows for each key.
GROUPING_FACTOR = 0.1
# What COALESCE puts in place of a key in the subtotals of ROLLUP and CUBE.
TOTAL_LABELS = {Kind.INTEGER: "-1", Kind.STRING: "'ALL'"}


class QueryGenerator:
    """Generates one query. The queries of a job draw on the same `windows`, so that they can share work.

    `stresses_planner` favors what Flink's optimizer rewrites: related aggregate calls, HAVING and unused columns.
    """

    def __init__(
        self,
        random: Random,
        timeline: Timeline,
        tables: Sequence[Relation],
        versioned_table: Relation,
        windows: Sequence[Window],
        name_numbers: Iterator[int],
        stresses_planner: bool,
    ) -> None:
        self.random = random
        self.timeline = timeline
        self.tables = tables
        self.versioned_table = versioned_table
        self.windows = windows
        self.name_numbers = name_numbers
        self.steps: list[tuple[str, str]] = []
        self.operators: set[str] = set()
        self.open_constructs: set[str] = set()
        self.repeated_table_names: set[str] = set()
        self.stresses_planner = stresses_planner
        self.avoided_order_count = 0
        self.max_table_row_count = MAX_RELATION_ROW_COUNT

    def draw_flag(self, probability: float) -> bool:
        return self.random.random() < probability

    def draw_planner_flag(self, probability: float) -> bool:
        return self.draw_flag(probability * (4 if self.stresses_planner else 1))

    def create_name(self, prefix: str) -> str:
        return f"{prefix}{next(self.name_numbers)}"

    def add_step(self, select: str, relation: Relation) -> Relation:
        name = self.create_name("v")
        self.steps.append((name, select))
        max_row_count = relation.size.compute_max_table_rows(MAX_RELATION_ROW_COUNT)
        self.max_table_row_count = min(self.max_table_row_count, max_row_count)
        return replace(relation, name=name)

    def check_order_use(self, relation: Relation) -> bool:
        """Decides whether a consumer may depend on the order of `relation`, which is rare where that order is open."""
        if relation.has_open_order:
            if self.draw_flag(0.75):
                self.avoided_order_count += 1
                return False
            self.open_constructs.add(TIMER_ORDER)
        return True

    def choose_keys(self, relation: Relation) -> list[Column]:
        scalars = [column for column in relation.columns if column.kind in SCALAR_KINDS]
        keys = [column for column in scalars if column.is_key]
        candidates = keys if keys and self.draw_flag(0.8) else scalars
        keys = self.random.sample(candidates, min(len(candidates), self.random.choice((0, 1, 1, 1, 1, 2))))
        self.check_nan_keys(keys)
        return keys

    def check_nan_keys(self, keys: Sequence[Column]) -> None:
        if any(key.kind == Kind.FLOATING and key.has_special_values and not key.is_stored for key in keys):
            self.open_constructs.add("key that can be a computed NaN")

    def choose_window(self, allows_session: bool) -> Window:
        windows = [window for window in self.windows if allows_session or window.kind != "SESSION"]
        return self.random.choice(windows) if windows else Window("TUMBLE", 3 * self.timeline.unit)

    def generate_projection(self, columns: Sequence[Column]) -> tuple[str, Column]:
        kind = self.random.choice((*SCALAR_KINDS, *SCALAR_KINDS[:4]))
        expression = generate_expression(self.random, columns, kind, self.random.choice((1, 2, 3)))
        return expression or "1", Column(self.create_name("e"), kind if expression else Kind.INTEGER)

    def drop_columns(self, columns: Sequence[Column]) -> tuple[Column, ...]:
        """Returns all of `columns`, or sometimes a part that is not empty."""
        if not self.draw_planner_flag(0.1):
            return tuple(columns)
        self.operators.update([ATTACHED_SESSION] if "SESSION aggregate" in self.operators else [])
        return tuple(column for column in columns if column.is_key or self.draw_flag(0.6)) or tuple(columns)

    def add_calculation(self, source: Relation) -> Relation:
        self.operators.add("calculation")
        projections = [self.generate_projection(source.columns) for _ in range(self.random.randint(0, 3))]
        expressions = [f"{expression} AS {column.name}" for expression, column in projections]
        where = f" WHERE {generate_condition(self.random, source.columns)}" if self.draw_flag(0.6) else ""
        forwarded = self.drop_columns(source.columns)
        from_clause = source.name
        if source.window is None and self.draw_planner_flag(0.005):
            from_clause = f"(SELECT *, ROW_NUMBER() OVER (ORDER BY ts) AS unused_rank FROM {source.name})"
        select = f"SELECT {join_names(forwarded, *expressions, source.format_time_columns())} FROM {from_clause}"
        columns = (*forwarded, *(column for _, column in projections))
        return self.add_step(select + where, replace(source, columns=columns))

    def add_unnest(self, table: Relation) -> Relation:
        arrays, element_kind = [column.name for column in table.columns if column.kind == Kind.ARRAY], Kind.INTEGER
        if self.draw_planner_flag(0.02):
            arrays, element_kind = ["ARRAY[c2, c2 * 2]", "ARRAY[c2, -c2]", "ARRAY[c2, c2 * 0.5]"], Kind.DECIMAL
        if not arrays or not self.draw_flag(0.4):
            return table
        self.operators.add("unnest")
        element = Column(self.create_name("e"), element_kind)
        function = f"UNNEST({self.random.choice(arrays)}) AS elements ({element.name})"
        join = f"LEFT JOIN {function} ON TRUE" if self.draw_flag(0.3) else f"CROSS JOIN {function}"
        columns = (*table.columns, element)
        select = f"SELECT {join_names(columns, 'ts')} FROM {table.name} {join}"
        return self.add_step(select, replace(table, columns=columns, size=table.size.scale(3)))

    def combine_inputs(self, left: Relation, right: Relation, columns: Sequence[Column]) -> Relation:
        """Describes the merged rows of two inputs."""
        shares_table = bool(left.table_names & right.table_names)
        self.repeated_table_names |= left.table_names & right.table_names
        has_watermark_lag = left.has_watermark_lag or right.has_watermark_lag
        if shares_table and has_watermark_lag:
            self.open_constructs.add(TIMER_ORDER)
        return Relation(
            name="",
            columns=tuple(columns),
            table_names=left.table_names | right.table_names,
            has_open_order=shares_table or left.has_open_order or right.has_open_order,
            may_be_late=left.may_be_late or right.may_be_late,
            has_watermark_lag=has_watermark_lag,
            size=left.size.multiply(right.size),
        )

    def add_union(self, left: Relation, right: Relation) -> Relation:
        self.operators.add("union")
        columns, right_names, left_names = [], [], []
        for column in left.columns:
            partners = [other for other in right.columns if (other.kind, other.is_key) == (column.kind, column.is_key)]
            if partners and column.kind != Kind.AGGREGATED_ARRAY:
                left_names.append(column.name)
                right_names.append(self.random.choice(partners).name)
                columns.append(Column(column.name, column.kind, is_key=column.is_key))
        selects = [f"SELECT {', '.join([*left_names, 'ts'])} FROM {left.name}"]
        selects.append(f"SELECT {', '.join([*right_names, 'ts'])} FROM {right.name}")
        result = replace(self.combine_inputs(left, right, columns), size=left.size.add(right.size))
        return self.add_step(" UNION ALL ".join(selects), result)

    def add_ranking(self, source: Relation, select_list: str, over: str, condition: str, result: Relation) -> Relation:
        ranked = f"SELECT *, ROW_NUMBER() OVER ({over}) AS row_rank FROM {source.name}"
        return self.add_step(f"SELECT {select_list} FROM ({ranked}) WHERE {condition}", result)

    def add_deduplication(self, source: Relation) -> Relation:
        self.operators.add("keep-first deduplication")
        keys = self.choose_keys(source)
        keys += [column for column in source.columns if column.kind == Kind.INTEGER and column not in keys][-2:]
        columns = source.columns if self.check_order_use(source) else tuple(keys)
        over = (f"PARTITION BY {join_names(keys)} " if keys else "") + "ORDER BY ts ASC"
        result = replace(source, columns=columns, has_open_order=True)
        return self.add_ranking(source, join_names(columns, "ts"), over, "row_rank = 1", result)

    def spell_equality(self, left: Column, right: Column, matches_null: bool) -> str:
        """Sometimes returns a spelling that Flink's planner must normalize to find the join key."""
        a, b = f"l.{left.name}", f"r.{right.name}"
        if not self.draw_planner_flag(0.08):
            return f"{a} {'IS NOT DISTINCT FROM' if matches_null else '='} {b}"
        self.operators.add("join key in another spelling")
        null_safe_spellings = (
            f"({a} = {b} OR ({a} IS NULL AND {b} IS NULL))",
            f"NOT ({a} IS DISTINCT FROM {b})",
            f"CASE WHEN {a} IS NULL THEN {b} IS NULL ELSE {a} = {b} END",
        )
        spellings = (
            f"({a} = {b}) IS TRUE",
            f"({a} = {b} OR {b} = {a})",
            f"CASE WHEN {a} = {b} THEN TRUE ELSE FALSE END",
        )
        return self.random.choice(null_safe_spellings if matches_null else spellings)

    def generate_join_parts(
        self, left: Relation, right: Relation, join_type: str
    ) -> tuple[list[str], list[str], list[Column]]:
        """Returns the conditions on the aliases l and r, the select list and its columns."""
        conditions = []
        pairs = [(a, b) for a in left.columns for b in right.columns if a.kind == b.kind and a.kind in SCALAR_KINDS[:4]]
        key_pairs = [(a, b) for a, b in pairs if a.is_key and b.is_key]
        candidates = key_pairs if key_pairs and self.draw_flag(0.9) else pairs
        for a, b in self.random.sample(candidates, min(len(candidates), self.random.choice((1, 1, 2)))):
            self.check_nan_keys((a, b))
            # Flink refuses IS NOT DISTINCT FROM on keys of two types.
            has_one_type = a.sql_type != "" and a.sql_type == b.sql_type
            matches_null = has_one_type and self.draw_flag(0.2 if join_type in JOIN_TYPES else 0.05)
            conditions.append(self.spell_equality(a, b, matches_null))
        if pairs and self.draw_flag(0.4):
            a, b = self.random.choice(pairs)
            conditions.append(f"l.{a.name} {self.random.choice(('<', '>=', '<>'))} r.{b.name}")
        select_list, columns = [], []
        sides = [("l", left), ("r", right)]
        if all(any(column.is_key for column in side.columns) for _, side in sides) and self.draw_planner_flag(0.04):
            self.operators.add("join with an unused input")
            sides.pop(0 if join_type == "RIGHT" else 1)
        for alias, side in sides:
            for column in side.columns:
                if column.is_key or self.draw_flag(0.5):
                    columns.append(replace(column, name=self.create_name("j")))
                    select_list.append(f"{alias}.{column.name} AS {columns[-1].name}")
        return conditions, select_list, columns

    def add_sample(self, source: Relation) -> Relation:
        """Keeps a part of a table's rows, because a join's output is quadratic in the rows of a key."""
        if all(column.name != "id" for column in source.columns):
            return source
        modulus = self.random.randint(3, 9)
        result = replace(source, size=source.size.scale(1 / modulus))
        return self.add_step(f"SELECT * FROM {source.name} WHERE MOD(id, {modulus}) = 0", result)

    def add_interval_join(self, left: Relation, right: Relation, is_final: bool) -> Relation:
        left, right = self.add_sample(left), self.add_sample(right)
        join_type = self.random.choice(JOIN_TYPES if is_final else JOIN_TYPES[:-1])
        self.operators.add(f"interval join {join_type}")
        conditions, select_list, columns = self.generate_join_parts(left, right, join_type)
        lower = self.random.randint(-2, 1)
        width = self.random.choice((0, 1, 1, 2))
        for operator, count in ((">", lower), ("<", lower + width)):
            bound = f" {'-' if count < 0 else '+'} {format_interval(abs(count) * self.timeline.unit)}" if count else ""
            is_strict = width * self.timeline.unit > 1 and self.draw_flag(0.2)
            conditions.append(f"l.ts {operator}{'' if is_strict else '='} r.ts{bound}")
        if self.draw_planner_flag(0.03):
            self.operators.add("interval join with a comparison of computed event times")
            function = self.random.choice(("FLOOR({} TO MINUTE)", "CAST({} AS DATE)"))
            operator = self.random.choice(("=", "=", "<="))
            conditions.append(f"{function.format('l.ts')} {operator} {function.format('r.ts')}")
        result = self.combine_inputs(left, right, columns)
        if result.has_open_order and result.may_be_late:
            self.open_constructs.add(TIMER_ORDER)
        if self.timeline.start < 20 * self.timeline.unit:
            self.open_constructs.add("interval join around 1970")
        select_list.append("r.ts" if join_type == "RIGHT" else "l.ts")
        sides = f"{left.name} l {join_type} JOIN {right.name} r"
        select = f"SELECT {', '.join(select_list)} FROM {sides} ON {' AND '.join(conditions)}"
        return self.add_step(select, replace(result, has_open_order=True, may_be_late=True, has_watermark_lag=True))

    def convert_to_stream(self, source: Relation) -> Relation:
        """Makes window_time the time attribute, for a second window."""
        self.operators.update(("cascade", DERIVED_STREAM))
        start = Column(self.create_name("w"), Kind.TIMESTAMP, "TIMESTAMP(3)")
        select_list = join_names(source.columns, f"window_start AS {start.name}", "window_time AS ts")
        result = replace(source, columns=(*source.columns, start), window=None)
        return self.add_step(f"SELECT {select_list} FROM {source.name}", result)

    def choose_table(self, other: Relation | None) -> Relation:
        unread_tables = [table for table in self.tables if other is None or table.name not in other.table_names]
        return self.random.choice(unread_tables if unread_tables and self.draw_flag(0.9) else self.tables)

    def generate_stream(self, depth: int, other: Relation | None = None, allows_cascade: bool = True) -> Relation:
        """Prefers tables that `other` does not read."""
        choice = self.random.random() if depth > 0 else 1
        if 0.15 <= choice < 0.27 and not allows_cascade:
            choice = 1
        if choice < 0.08:
            left = self.generate_stream(depth - 1, other)
            stream = self.add_union(left, self.generate_stream(depth - 1, left))
        elif choice < 0.12:
            stream = self.add_deduplication(self.generate_stream(depth - 1, other))
        elif choice < 0.15:
            left = self.generate_stream(0, other)
            stream = self.add_interval_join(left, self.generate_stream(0, left), is_final=False)
        elif choice < 0.27:
            stream = self.convert_to_stream(self.generate_windowed(depth - 1))
        elif choice < 0.31:
            stream = add_over_aggregate(self, self.generate_stream(depth - 1, other, allows_cascade))
        elif choice < 0.35:
            stream = add_temporal_join(self, self.generate_stream(depth - 1, other, allows_cascade))
        elif choice < 0.4 and allows_cascade:
            stream = self.add_window_copies(self.generate_stream(depth - 1, other))
        else:
            stream = self.add_unnest(self.choose_table(other))
        if 0.08 <= choice < 0.35:
            self.operators.add(DERIVED_STREAM)
        return self.add_calculation(stream) if self.draw_flag(0.3) else stream

    def add_window_copies(self, source: Relation) -> Relation:
        """Returns the rows of a window table function as a stream, whose consumer sees the order of a row's copies."""
        window = self.choose_window(allows_session=False)
        self.operators.add(f"{window.kind} table function as a stream")
        bound = Column(self.create_name("w"), Kind.TIMESTAMP, "TIMESTAMP(3)")
        # Flink's planner fails on a further window aggregate over the original time.
        time = "ts" if self.draw_flag(0.1) else "window_time AS ts"
        bound_name = "window_end" if window.kind == "CUMULATE" else "window_start"
        select_list = join_names(source.columns, f"{bound_name} AS {bound.name}", time)
        result = replace(source, columns=(*source.columns, bound), size=source.size.scale(window.count_copies()))
        return self.add_step(f"SELECT {select_list} FROM {window.format_table_function(source)}", result)

    def add_window_assignment(self, source: Relation, window: Window, keys: Sequence[Column] = ()) -> Relation:
        table_function = window.format_table_function(source, join_names(keys))
        select = f"SELECT {join_names(source.columns, 'window_start, window_end, window_time')} FROM {table_function}"
        return self.add_step(select, replace(source, window=window, size=source.size.scale(window.count_copies())))

    def generate_having(self, calls: Sequence[AggregateCall], keys: Sequence[Column], is_legacy: bool) -> str:
        if not self.draw_planner_flag(0.1):
            return ""
        operands = [*keys, *(replace(call.result, name=call.sql) for call in calls)]
        if not is_legacy and self.draw_flag(0.05):
            self.operators.add("HAVING with a window bound in each operand of OR")
            bound = f"window_end {self.random.choice(('=', '>=', '<'))} TIMESTAMP '2024-03-10 10:00:00'"
            return f" HAVING ({bound} AND COUNT(*) > 1) OR ({bound} AND {generate_condition(self.random, operands)})"
        return f" HAVING {'COUNT(*) > 1' if self.draw_flag(0.4) else generate_condition(self.random, operands)}"

    def add_aggregate(self, source: Relation, window: Window, is_legacy: bool = False) -> Relation:
        """Aggregates a stream by `window`, or a windowed relation by the window that its rows carry."""
        keys = self.choose_keys(source)
        is_session = window.kind == "SESSION"
        from_clause, group_list = source.name, "window_start, window_end, window_time"
        time_columns, merges = group_list, window.kind != "TUMBLE"
        if source.window is not None:
            self.operators.add("aggregate of attached windows")
        elif is_legacy:
            self.operators.add(f"legacy {window.kind}")
            if window.kind == "HOP" and self.timeline.skips_local_hour:
                self.open_constructs.add(TIMER_ORDER)
            arguments = f"(ts, {window.format_intervals()})"
            group_list = window.kind + arguments
            suffixes = (("START", "start"), ("END", "end"), ("ROWTIME", "time"))
            time_columns = ", ".join(f"{window.kind}_{suffix}{arguments} AS window_{name}" for suffix, name in suffixes)
        else:
            self.operators.add(f"{window.kind} aggregate")
            from_clause = window.format_table_function(source, join_names(keys) if is_session else "")
            if self.draw_flag(0.1):
                from_clause += f" WHERE {generate_condition(self.random, source.columns)}"
            elif not is_session and self.draw_flag(0.05):
                self.operators.add("aggregate of attached windows")
                from_clause += " WHERE MOD(EXTRACT(SECOND FROM window_end), 5) <> 1"
        if is_session and source.has_open_order and source.may_be_late:
            self.open_constructs.add(TIMER_ORDER)

        columns = source.columns
        if not is_legacy and self.draw_planner_flag(0.02):
            columns += (Column("window_end", Kind.TIMESTAMP, "TIMESTAMP(3)"),)
            self.operators.update([ATTACHED_SESSION] if is_session else [])
        names = [self.create_name("a") for _ in range(self.random.randint(1, 5))]
        are_related = self.draw_planner_flag(0.2)
        calls = generate_aggregates(self.random, columns, names, window if merges else None, are_related)
        if any(call.is_order_sensitive for call in calls) and not self.check_order_use(source):
            calls = [call for call in calls if not call.is_order_sensitive]
        self.operators.update(call.function + (" DISTINCT" if call.is_distinct else "") for call in calls)
        select_list = join_names(keys, *(f"{call.sql} AS {call.result.name}" for call in calls), time_columns)
        having = self.generate_having(calls, keys, is_legacy)
        grouping = join_names(keys, group_list)
        labels: list[Column] = []
        if keys and source.window is None and not is_legacy and not is_session and self.draw_planner_flag(0.04):
            self.operators.add("ROLLUP or CUBE")
            elements = [*keys, keys[0]] if self.draw_flag(0.2) else keys
            grouping = f"{group_list}, {self.random.choice(('ROLLUP', 'CUBE'))} ({join_names(elements)})"
            if keys[0].kind in TOTAL_LABELS:
                labels.append(Column(self.create_name("e"), keys[0].kind))
                select_list += f", COALESCE({keys[0].name}, {TOTAL_LABELS[keys[0].kind]}) AS {labels[0].name}"
        select = f"SELECT {select_list} FROM {from_clause} GROUP BY {grouping}{having}"
        columns = (*keys, *(call.result for call in calls), *labels)
        has_open_order = bool(keys) or self.timeline.time_kind == Kind.INSTANT
        size = source.size.scale(GROUPING_FACTOR * (1 if source.window else window.count_copies()))
        result = replace(source, columns=columns, window=window, has_open_order=has_open_order, may_be_late=False)
        return self.add_step(select, replace(result, size=size))

    def generate_rank_order(self, sort_columns: Sequence[Column]) -> str:
        if any(column.kind == Kind.FLOATING and column.has_special_values for column in sort_columns):
            self.open_constructs.add("Top-N with NaN or signed zeros")
        directions = ("", " ASC", " DESC", " DESC", " ASC NULLS LAST", " DESC NULLS FIRST")
        return ", ".join(column.name + self.random.choice(directions) for column in sort_columns)

    def add_top_n(self, source: Relation) -> Relation:
        keys = self.choose_keys(source)
        candidates = [column for column in source.columns if column.kind in SCALAR_KINDS and column not in keys]
        sort_columns = self.random.sample(candidates, min(len(candidates), self.random.randint(1, 3)))
        columns = self.drop_columns(source.columns)
        if not self.check_order_use(source):
            # Rows that tie are then indistinguishable.
            sort_columns = [column for column in sort_columns if column.kind != Kind.FLOATING]
            columns = (*keys, *sort_columns)
        if not sort_columns:
            return source
        self.operators.add("window Top-N")
        order = self.generate_rank_order(sort_columns)
        over = f"PARTITION BY {join_names(keys, 'window_start, window_end')} ORDER BY {order}"
        condition = self.random.choice(("= 1", "<= 1", "<= 3", "< 6", "<= 50", "BETWEEN 2 AND 4"))
        if keys and self.draw_planner_flag(0.05):
            condition += f" AND {generate_condition(self.random, keys)}"
        rank = Column(self.create_name("r"), Kind.INTEGER, "BIGINT")
        select_list = join_names(columns, f"row_rank AS {rank.name}", source.format_time_columns())
        result = replace(source, columns=(*columns, rank), has_open_order=True, may_be_late=False)
        return self.add_ranking(source, select_list, over, f"row_rank {condition}", result)

    def add_window_deduplication(self, stream: Relation, window: Window) -> Relation:
        self.operators.add("window deduplication")
        keys = self.choose_keys(stream)
        columns = stream.columns if self.check_order_use(stream) else tuple(keys)
        source = replace(stream, name=window.format_table_function(stream), window=window)
        direction = self.random.choice(("ASC", "DESC"))
        over = f"PARTITION BY {join_names(keys, 'window_start, window_end')} ORDER BY ts {direction}"
        size = stream.size.scale(GROUPING_FACTOR * window.count_copies())
        result = replace(source, columns=columns, has_open_order=True, may_be_late=False, size=size)
        return self.add_ranking(
            source, join_names(columns, source.format_time_columns()), over, "row_rank <= 1", result
        )

    def generate_join_input(self, window: Window, is_cascade: bool, other: Relation | None) -> Relation:
        if is_cascade:
            stream = self.convert_to_stream(self.generate_windowed(0))
        else:
            stream = self.generate_stream(1, other, allows_cascade=False)
        if self.draw_flag(0.4):
            return self.add_aggregate(stream, window)
        return self.add_window_assignment(self.add_sample(stream), window)

    def add_window_join(self, window: Window, depth: int, is_final: bool) -> Relation:
        # Both event times must be NOT NULL, as window_time is, or neither.
        is_cascade = depth > 0 and self.draw_flag(0.1)
        left = self.generate_join_input(window, is_cascade, None)
        right = self.generate_join_input(window, is_cascade, left)
        join_type = self.random.choice((*(JOIN_TYPES if is_final else JOIN_TYPES[:-1]), "SEMI", "ANTI"))
        self.operators.add(f"window join {join_type}")
        conditions, select_list, columns = self.generate_join_parts(left, right, join_type)
        if join_type in ("SEMI", "ANTI") and len(conditions) > 1 and self.draw_flag(0.3):
            self.operators.add("subquery with a correlated OR")
            conditions = [f"({' OR '.join(conditions)})"]
        condition = " AND ".join(["l.window_start = r.window_start AND l.window_end = r.window_end", *conditions])
        alias = "r" if join_type == "RIGHT" else "l"
        time_columns = f"{alias}.window_start, {alias}.window_end, {alias}.window_time"
        if join_type in ("SEMI", "ANTI"):
            exists = f"{'NOT ' if join_type == 'ANTI' else ''}EXISTS (SELECT * FROM {right.name} r WHERE {condition})"
            select, columns = f"SELECT * FROM {left.name} l WHERE {exists}", list(left.columns)
        else:
            sides = f"{left.name} l {join_type} JOIN {right.name} r"
            select = f"SELECT {', '.join([*select_list, time_columns])} FROM {sides} ON {condition}"
        result = self.combine_inputs(left, right, columns)
        size = left.size if join_type in ("SEMI", "ANTI") else result.size.scale(1 / window.count_copies())
        return self.add_step(select, replace(result, window=window, has_open_order=True, may_be_late=False, size=size))

    def generate_windowed(self, depth: int, is_final: bool = False) -> Relation:
        choice = self.random.random()
        window = self.choose_window(allows_session=choice < 0.6)
        if choice < 0.1 and window.kind != "CUMULATE":
            # The legacy syntax has no offset, and its HOP accepts any size.
            extra_size = self.timeline.unit * self.random.randint(0, 1) if window.kind == "HOP" else 0
            legacy_window = replace(window, offset=0, size=window.size + extra_size)
            return self.add_aggregate(self.generate_stream(depth), legacy_window, is_legacy=True)
        if choice < 0.72:
            relation = self.add_aggregate(self.generate_stream(depth), window)
        elif choice < 0.8:
            relation = self.add_top_n(self.add_window_assignment(self.generate_stream(depth), window))
        elif choice < 0.87:
            relation = self.add_window_deduplication(self.generate_stream(depth), window)
        else:
            return self.add_window_join(window, depth, is_final)
        if self.draw_planner_flag(0.1):
            relation = self.add_calculation(relation)
        if window.kind != "SESSION" and self.draw_flag(0.45 if self.stresses_planner else 0.25):
            return self.add_top_n(relation) if self.draw_flag(0.6) else self.add_aggregate(relation, window)
        return relation

    def generate_root(self) -> Relation:
        choice = self.random.random()
        if choice < 0.08:
            return self.add_calculation(self.generate_stream(1))
        if choice < 0.12:
            return self.add_deduplication(self.generate_stream(1))
        if choice < 0.2:
            left = self.generate_stream(1)
            return self.add_interval_join(left, self.generate_stream(0, left), is_final=True)
        if choice < 0.23:
            stream, window = self.generate_stream(1), self.choose_window(allows_session=True)
            self.operators.add(f"{window.kind} table function")
            if window.kind != "SESSION":
                return self.add_window_assignment(stream, window)
            if stream.has_open_order and stream.may_be_late:
                self.open_constructs.add(TIMER_ORDER)
            return self.add_window_assignment(stream, window, self.choose_keys(stream))
        if choice < 0.38:
            add_operator = add_over_aggregate if choice < 0.32 else add_temporal_join
            stream = add_operator(self, self.generate_stream(1))
            return self.add_calculation(stream) if self.draw_flag(0.3) or not self.steps else stream
        return self.generate_windowed(self.random.choice((1, 1, 2)), is_final=True)

    def describe_output(self, name: str, expression: str, column: Column) -> Output:
        if column.kind == Kind.DECIMAL and not column.sql_type and self.draw_flag(0.7):
            # The text shows the scale that was inferred.
            return Output(name, f"CAST({expression} AS STRING)", "STRING")
        if column.kind == Kind.STRING and self.draw_flag(0.1):
            return Output(name, expression, "VARCHAR(6)")
        return Output(name, expression, column.sql_type or column.kind.value)

    def generate_table_aggregate(self) -> Relation:
        table = self.tables[0]
        return self.add_aggregate(
            self.add_calculation(table) if self.draw_flag(0.2) else table, self.choose_window(True)
        )

    def generate_query(self, is_table_aggregate: bool) -> Query:
        root = self.generate_table_aggregate() if is_table_aggregate else self.generate_root()
        projections = [(column.name, column) for column in self.drop_columns(root.columns)]
        projections += [self.generate_projection(root.columns) for _ in range(self.random.choice((0, 0, 1)))]
        outputs = [self.describe_output(column.name, expression, column) for expression, column in projections]
        for name in root.format_time_columns().split(", "):
            sql_type = self.timeline.get_time_type() if name in ("ts", "window_time") else "TIMESTAMP(3)"
            # Flink fails on a NULL time attribute in a sink, which a FULL JOIN nearly always gives.
            is_cast = self.draw_flag(0.9 if any("FULL" in operator for operator in self.operators) else 0.5)
            outputs.append(Output(name, f"CAST({name} AS {sql_type})" if is_cast else name, sql_type))
        return self.create_query(root, outputs)

    def create_query(self, root: Relation, outputs: Sequence[Output]) -> Query:
        return Query(
            sink_name=self.create_name("sink"),
            steps=tuple(self.steps),
            # Flink cannot expand a view that has a SESSION with PARTITION BY, or a temporal join below a window.
            uses_views=self.draw_flag(0.5)
            and not any(
                "PARTITION BY (" in select or (root.window is not None and "SYSTEM_TIME" in select)
                for _, select in self.steps
            ),
            outputs=tuple(outputs),
            table_names=root.table_names,
            operators=frozenset(self.operators),
            open_constructs=frozenset(self.open_constructs),
            avoided_order_count=self.avoided_order_count,
            max_table_row_count=self.max_table_row_count,
            repeated_table_names=frozenset(self.repeated_table_names),
        )
