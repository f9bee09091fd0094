package oracle;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.apache.flink.api.common.eventtime.Watermark;
import org.apache.flink.table.data.RowData;

/** Watermark order (docs/equality.md): Flink emits a watermark after every row. */
final class WatermarkOrder {
    /** Returns the events of a partition in order, or ends it at once if it has none. */
    static List<CanonicalSchedule.Event> listEvents(PartitionedSource source, PartitionedReader.Partition partition) {
        CanonicalSchedule schedule = CanonicalSchedule.current;
        List<WatermarkOverride> overrides = schedule.listOverrides(source.tableName(), partition.split().index());
        Deque<WatermarkOverride> advances =
                new ArrayDeque<>(overrides.stream().filter(entry -> entry.kind().equals("advance")).toList());
        WatermarkEvaluator evaluator = new WatermarkEvaluator(source.watermarks());
        long partitionWatermark = Long.MIN_VALUE;
        // An explicit maximum watermark ends a split. releaseOutputForSplit would defer the
        // recomputation of the combined watermark to a processing-time timer.
        Runnable endSplit = () -> partition.output().emitWatermark(Watermark.MAX_WATERMARK);

        List<CanonicalSchedule.Event> events = new ArrayList<>();
        long nextOffset = 0;
        while (!partition.rows().isEmpty() || !advances.isEmpty()) {
            long[] sortKey = {partitionWatermark, source.tableIndex(), partition.split().index(), events.size()};
            Runnable action;
            if (!advances.isEmpty() && (partition.rows().isEmpty() || advances.peek().offset() <= nextOffset)) {
                Watermark watermark = new Watermark(advances.poll().watermark());
                partitionWatermark = Math.max(partitionWatermark, watermark.getTimestamp());
                action = () -> partition.output().emitWatermark(watermark);
            } else {
                RowData row = partition.rows().poll();
                long offset = nextOffset++;
                boolean isOutlier = overrides.stream()
                        .anyMatch(entry -> entry.kind().equals("outlier") && entry.offset() == offset);
                if (!isOutlier) {
                    partitionWatermark = Math.max(partitionWatermark, evaluator.addRow(row));
                }
                action = () -> partition.emitRow(row, isOutlier);
            }
            boolean isLast = partition.rows().isEmpty() && advances.isEmpty();
            events.add(new CanonicalSchedule.Event(sortKey, Thread.currentThread(), () -> {
                action.run();
                if (isLast) {
                    schedule.finishEvent(); // This row's watermark can be the first value of a TTL clock.
                    endSplit.run();
                }
            }));
        }
        if (events.isEmpty()) {
            endSplit.run();
        }
        return events;
    }
}
