package oracle;

import org.apache.flink.api.common.eventtime.Watermark;
import org.apache.flink.api.common.eventtime.WatermarkGenerator;
import org.apache.flink.api.common.eventtime.WatermarkOutput;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.table.data.RowData;

/** A second instance of Flink's watermark generator, which computes sort keys and emits nothing downstream. */
final class WatermarkEvaluator implements WatermarkOutput {
    private final WatermarkGenerator<RowData> generator;
    private long watermark = Long.MIN_VALUE;

    WatermarkEvaluator(WatermarkStrategy<RowData> strategy) {
        generator = strategy.createWatermarkGenerator(null);
    }

    /** Returns the greatest WATERMARK value of the rows so far. */
    long addRow(RowData row) {
        generator.onEvent(row, Long.MIN_VALUE, this);
        generator.onPeriodicEmit(this);
        return watermark;
    }

    @Override public void emitWatermark(Watermark next) { watermark = Math.max(watermark, next.getTimestamp()); }
    @Override public void markIdle() {}
    @Override public void markActive() {}
}
