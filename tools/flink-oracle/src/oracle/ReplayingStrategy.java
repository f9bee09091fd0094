package oracle;

import java.util.ArrayList;
import java.util.List;
import org.apache.flink.api.common.eventtime.TimestampAssigner;
import org.apache.flink.api.common.eventtime.TimestampAssignerSupplier;
import org.apache.flink.api.common.eventtime.Watermark;
import org.apache.flink.api.common.eventtime.WatermarkGenerator;
import org.apache.flink.api.common.eventtime.WatermarkGeneratorSupplier;
import org.apache.flink.api.common.eventtime.WatermarkOutput;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.table.data.RowData;

/** Flink's watermark strategy for a table, except that outliers and idleness are given. */
record ReplayingStrategy(WatermarkStrategy<RowData> strategy) implements WatermarkStrategy<RowData> {
    /** What the reader has decided about one split. */
    static final class SplitState {
        boolean isEmittingOutlier;
        boolean isIdle;
        /** Of the split's own rows. */
        long watermark = Long.MIN_VALUE;
        /** That of an idle override. Flink has no such limit, so the split stays active and emits followedWatermark. */
        long watermarkLimit = Long.MAX_VALUE;
        long followedWatermark = Long.MIN_VALUE;
    }

    /** Those of the generators that this thread has created: the main output's, then one for each split in turn. */
    static final ThreadLocal<List<SplitState>> SPLIT_STATES = ThreadLocal.withInitial(ArrayList::new);

    @Override
    public TimestampAssigner<RowData> createTimestampAssigner(TimestampAssignerSupplier.Context context) {
        return strategy.createTimestampAssigner(context);
    }

    @Override
    public WatermarkGenerator<RowData> createWatermarkGenerator(WatermarkGeneratorSupplier.Context context) {
        WatermarkGenerator<RowData> generator = strategy.createWatermarkGenerator(context);
        SplitState state = new SplitState();
        SPLIT_STATES.get().add(state);
        return new WatermarkGenerator<>() {
            @Override
            public void onEvent(RowData row, long timestamp, WatermarkOutput output) {
                if (!state.isEmittingOutlier) {
                    generator.onEvent(row, timestamp, output);
                }
            }

            @Override
            public void onPeriodicEmit(WatermarkOutput output) {
                generator.onPeriodicEmit(output);
                if (state.watermarkLimit != Long.MAX_VALUE) {
                    output.emitWatermark(new Watermark(state.followedWatermark));
                }
                if (state.isIdle) {
                    output.markIdle();
                } else {
                    output.markActive();
                }
            }
        };
    }
}
