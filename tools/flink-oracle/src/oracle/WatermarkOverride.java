package oracle;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.flink.shaded.jackson2.com.fasterxml.jackson.databind.JsonNode;
import org.apache.flink.shaded.jackson2.com.fasterxml.jackson.databind.ObjectMapper;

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

    static List<WatermarkOverride> readAll(Path caseDirectory) throws IOException {
        ObjectMapper mapper = new ObjectMapper();
        List<WatermarkOverride> overrides = new ArrayList<>();
        for (String fileName : List.of("overrides.jsonl", "outliers.jsonl")) {
            Path file = caseDirectory.resolve(fileName);
            for (String line : Files.exists(file) ? Files.readAllLines(file) : List.<String>of()) {
                JsonNode entry = mapper.readTree(line);
                overrides.add(new WatermarkOverride(entry.path("kind").asText("advance"),
                        entry.required("table").asText(), entry.required("partition").asInt(),
                        entry.required("offset").asLong(), entry));
            }
        }
        return overrides;
    }
}
