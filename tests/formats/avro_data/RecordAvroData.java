// Records the files in this directory with Flink 2.2.0's and Apache Avro 1.11's serializers. Run it here, with Flink's
// lib directory, flink-avro, avro, jackson-databind and zstd-jni on the class path:
//     java -cp CLASS_PATH RecordAvroData.java
import java.io.File;
import java.nio.file.*;
import java.util.*;
import org.apache.avro.Schema;
import org.apache.avro.file.*;
import org.apache.avro.generic.*;
import org.apache.avro.io.DecoderFactory;
import org.apache.flink.formats.avro.*;
import org.apache.flink.formats.avro.typeutils.AvroSchemaConverter;
import org.apache.flink.formats.common.TimestampFormat;
import org.apache.flink.formats.json.*;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.types.logical.RowType;
import org.apache.flink.table.types.logical.utils.LogicalTypeParser;

public class RecordAvroData {
    static RowType readType(String path) throws Exception {
        return (RowType) LogicalTypeParser.parse("ROW<" + Files.readString(Path.of(path)) + "> NOT NULL",
                RecordAvroData.class.getClassLoader());
    }

    public static void main(String[] arguments) throws Exception {
        RowType type = readType("columns.sql");
        Schema schema = AvroSchemaConverter.convertToSchema(type);
        Files.writeString(Path.of("schema.avsc"), schema + "\n");
        var jsonReader = new JsonParserRowDataDeserializationSchema(
                type, org.apache.flink.api.common.typeinfo.TypeInformation.of(RowData.class), false, false,
                TimestampFormat.SQL);
        var avroWriter = new AvroRowDataSerializationSchema(type);
        jsonReader.open(null);
        avroWriter.open(null);
        List<String> messages = new ArrayList<>();
        List<GenericRecord> records = new ArrayList<>();
        for (String line : Files.readAllLines(Path.of("rows.jsonl"))) {
            byte[] message = avroWriter.serialize(jsonReader.deserialize(line.getBytes()));
            messages.add(HexFormat.of().formatHex(message));
            records.add(new GenericDatumReader<GenericRecord>(schema)
                    .read(null, DecoderFactory.get().binaryDecoder(message, null)));
        }
        Files.write(Path.of("messages.hex"), messages);
        for (String codec : List.of("null", "deflate", "snappy", "zstandard")) {
            try (var file = new DataFileWriter<GenericRecord>(new GenericDatumWriter<>(schema))) {
                file.setCodec(CodecFactory.fromString(codec)).setSyncInterval(100);
                file.create(schema, new File(codec + ".avro"));
                for (GenericRecord record : records) {
                    file.append(record);
                }
            }
        }
        Files.write(Path.of("rows_as_written.jsonl"), readAsJson("null.avro", type));
        Files.write(Path.of("rows_as_evolved.jsonl"), readAsJson("null.avro", readType("evolved_columns.sql")));
    }

    static List<String> readAsJson(String path, RowType type) throws Exception {
        var jsonWriter = new JsonRowDataSerializationSchema(
                type, TimestampFormat.SQL, JsonFormatOptions.MapNullKeyMode.FAIL, "", false, false);
        jsonWriter.open(null);
        var converter = AvroToRowDataConverters.createRowConverter(type);
        var reader = new GenericDatumReader<GenericRecord>(null, AvroSchemaConverter.convertToSchema(type));
        List<String> lines = new ArrayList<>();
        for (GenericRecord record : new DataFileReader<>(new File(path), reader)) {
            lines.add(new String(jsonWriter.serialize((RowData) converter.convert(record))));
        }
        return lines;
    }
}
