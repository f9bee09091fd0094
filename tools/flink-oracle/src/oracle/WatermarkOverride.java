package oracle;

import org.apache.flink.shaded.jackson2.com.fasterxml.jackson.databind.JsonNode;

/** A watermark override of docs/equality.md. offset is the index of a row in its partition. */
record WatermarkOverride(String kind, String tableName, int partitionIndex, long offset, JsonNode fields) {
    long watermark() {
        return fields.path("watermark").asLong();
    }

    AppendOrder.Step getStep(String fieldName) {
        JsonNode step = fields.required(fieldName);
        return step.isNull()
                ? AppendOrder.Step.BEFORE_FIRST
                : new AppendOrder.Step(step.required("tick").asLong(), step.required("index").asLong());
    }
}
