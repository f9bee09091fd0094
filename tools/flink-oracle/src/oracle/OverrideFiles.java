package oracle;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.flink.shaded.jackson2.com.fasterxml.jackson.databind.JsonNode;
import org.apache.flink.shaded.jackson2.com.fasterxml.jackson.databind.ObjectMapper;

/** The content of a case's overrides.jsonl and outliers.jsonl. listedTables are those of the name_tables entry. */
record OverrideFiles(List<JsonNode> listedTables, List<WatermarkOverride> overrides) {
    static OverrideFiles readFiles(Path caseDirectory) throws IOException {
        ObjectMapper mapper = new ObjectMapper();
        OverrideFiles files = new OverrideFiles(new ArrayList<>(), new ArrayList<>());
        for (String fileName : List.of("overrides.jsonl", "outliers.jsonl")) {
            Path file = caseDirectory.resolve(fileName);
            for (String line : Files.exists(file) ? Files.readAllLines(file) : List.<String>of()) {
                JsonNode entry = mapper.readTree(line);
                String kind = entry.path("kind").asText("advance");
                if (kind.equals("name_tables")) {
                    entry.required("tables").forEach(files.listedTables::add);
                } else {
                    files.overrides.add(new WatermarkOverride(kind, entry.required("table").asText(),
                            entry.required("partition").asInt(), entry.required("offset").asLong(), entry));
                }
            }
        }
        return files;
    }
}
