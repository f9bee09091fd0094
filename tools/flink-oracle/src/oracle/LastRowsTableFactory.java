package oracle;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.apache.flink.api.common.serialization.SerializationSchema;
import org.apache.flink.api.connector.sink2.Sink;
import org.apache.flink.api.connector.sink2.SinkWriter;
import org.apache.flink.api.connector.sink2.WriterInitContext;
import org.apache.flink.configuration.ConfigOption;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.formats.json.JsonFormatFactory;
import org.apache.flink.table.connector.ChangelogMode;
import org.apache.flink.table.connector.sink.DynamicTableSink;
import org.apache.flink.table.connector.sink.SinkV2Provider;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.factories.DynamicTableSinkFactory;
import org.apache.flink.table.types.DataType;
import org.apache.flink.types.RowKind;

/** Replaces the print connector: applies a changelog to a table of JSON rows, and writes that when the job ends. */
public final class LastRowsTableFactory implements DynamicTableSinkFactory {
    @Override
    public String factoryIdentifier() {
        return "last-rows";
    }

    @Override
    public Set<ConfigOption<?>> requiredOptions() {
        return Set.of();
    }

    @Override
    public Set<ConfigOption<?>> optionalOptions() {
        return Set.of();
    }

    @Override
    public DynamicTableSink createDynamicTableSink(Context context) {
        String root = context.getCatalogTable().getOptions().get("root");
        return new TableSink(root + "/" + context.getObjectIdentifier().getObjectName(),
                context.getPhysicalRowDataType(), context.getPrimaryKeyIndexes().length > 0);
    }

    private record TableSink(String directory, DataType rowType, boolean hasPrimaryKey) implements DynamicTableSink {
        @Override
        public ChangelogMode getChangelogMode(ChangelogMode requestedMode) {
            return hasPrimaryKey ? ChangelogMode.upsert(false) : requestedMode;
        }

        @Override
        public SinkRuntimeProvider getSinkRuntimeProvider(DynamicTableSink.Context context) {
            return SinkV2Provider.of(new RowSink(directory, new JsonFormatFactory()
                    .createEncodingFormat(null, new Configuration()).createRuntimeEncoder(context, rowType)));
        }

        @Override
        public DynamicTableSink copy() {
            return this;
        }

        @Override
        public String asSummaryString() {
            return "last-rows";
        }
    }

    private record RowSink(String directory, SerializationSchema<RowData> encoder) implements Sink<RowData> {
        @Override
        public SinkWriter<RowData> createWriter(WriterInitContext context) throws IOException {
            try {
                encoder.open(context.asSerializationSchemaInitializationContext());
            } catch (Exception failure) {
                throw new IOException(failure);
            }
            return new RowWriter(this, new HashMap<>());
        }
    }

    private record RowWriter(RowSink sink, Map<String, String> rowsByKey) implements SinkWriter<RowData> {
        @Override
        public void write(RowData change, SinkWriter.Context context) {
            String row = new String(sink.encoder().serialize(change), UTF_8);
            String key = row.split("\"value_", 2)[0];
            if (change.getRowKind() == RowKind.INSERT || change.getRowKind() == RowKind.UPDATE_AFTER) {
                rowsByKey.put(key, row);
            } else {
                rowsByKey.remove(key);
            }
        }

        @Override
        public void flush(boolean isEndOfInput) {}

        @Override
        public void close() throws IOException {
            Path directory = Files.createDirectories(Path.of(sink.directory()));
            Files.write(Files.createTempFile(directory, "part", ""), rowsByKey.values());
        }
    }
}
