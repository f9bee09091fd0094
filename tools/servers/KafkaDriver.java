import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.*;
import java.nio.file.*;
import java.time.Duration;
import java.util.*;
import org.apache.kafka.clients.admin.*;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.*;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.*;

/** Runs Kafka's own clients for kafka_driver.py: one JSON request per input line, one JSON reply per output line. */
public class KafkaDriver {
  private static final ObjectMapper JSON = new ObjectMapper();

  private final String servers;
  private final Admin admin;
  private final Map<JsonNode, Producer<String, String>> producers = new HashMap<>();

  KafkaDriver(String servers) {
    this.servers = servers;
    admin = Admin.create(Map.of("bootstrap.servers", servers));
  }

  public static void main(String[] arguments) throws IOException {
    KafkaDriver driver = new KafkaDriver(arguments[0]);
    BufferedReader input = new BufferedReader(new InputStreamReader(System.in));
    for (String line; (line = input.readLine()) != null; ) {
      Map<String, Object> reply = new HashMap<>();
      try {
        reply.put("result", driver.execute(JSON.readTree(line)));
      } catch (Exception error) {
        reply.put("error", error.toString());
      }
      System.out.println(JSON.writeValueAsString(reply));
    }
    Runtime.getRuntime().halt(0);
  }

  private Object execute(JsonNode request) throws Exception {
    String topic = request.path("topic").asText();
    int number = request.path("number").asInt();
    TopicPartition partition = new TopicPartition(topic, request.path("partition").asInt());
    long offset = request.path("offset").asLong();
    return switch (request.get("operation").asText()) {
      case "create_topic" -> {
        Optional<Short> replicaCount = Optional.ofNullable(JSON.convertValue(request.get("replica_count"), Short.class));
        NewTopic description = new NewTopic(topic, Optional.of(number), replicaCount);
        yield admin.createTopics(List.of(description.configs(readSettings(request)))).all().get();
      }
      case "delete_topic" -> admin.deleteTopics(List.of(topic)).all().get();
      case "change_topic_settings" -> changeTopicSettings(topic, readSettings(request));
      case "grow_topic" -> admin.createPartitions(Map.of(topic, NewPartitions.increaseTo(number))).all().get();
      case "delete_records" -> admin.deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(offset))).all().get();
      case "commit_offset" -> admin
          .alterConsumerGroupOffsets(request.get("group").asText(),
              Map.of(partition, new OffsetAndMetadata(offset, request.get("metadata").asText())))
          .all().get();
      case "describe_partitions" -> admin.describeTopics(List.of(topic)).allTopicNames().get().get(topic).partitions()
          .stream()
          .map(info -> Map.of("leader", info.leader() == null ? -1 : info.leader().id(),
              "in_sync", info.isr().stream().map(Node::id).toList()))
          .toList();
      case "list_end_offsets" -> listEndOffsets(topic, request);
      case "produce" -> produce(topic, request);
      case "consume" -> consume(topic, request);
      default -> throw new IllegalArgumentException("unknown operation " + request.get("operation"));
    };
  }

  /** Returns once a broker reports the new values. */
  private Object changeTopicSettings(String topic, Map<String, String> settings) throws Exception {
    var resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    for (var setting : settings.entrySet()) {
      var change = new AlterConfigOp(new ConfigEntry(setting.getKey(), setting.getValue()), AlterConfigOp.OpType.SET);
      admin.incrementalAlterConfigs(Map.of(resource, List.of(change))).all().get();
      while (!admin.describeConfigs(List.of(resource)).all().get().get(resource).get(setting.getKey()).value()
          .equals(setting.getValue())) {
        Thread.sleep(20);
      }
    }
    return null;
  }

  private Map<String, String> readSettings(JsonNode request) {
    Map<String, String> settings = new HashMap<>();
    request.path("settings").properties().forEach(entry -> settings.put(entry.getKey(), entry.getValue().asText()));
    return settings;
  }

  private Map<String, Object> readClientSettings(JsonNode request) {
    Map<String, Object> settings = new HashMap<>(readSettings(request));
    settings.put("bootstrap.servers", servers);
    return settings;
  }

  /** Equal settings share one producer, so that a transaction can span requests. Returns the offsets. */
  private List<Long> produce(String topic, JsonNode request) throws Exception {
    boolean isTransactional = request.get("settings").has("transactional.id");
    Producer<String, String> producer = producers.computeIfAbsent(request.get("settings"), key -> {
      var settings = readClientSettings(request);
      settings.putAll(Map.of("key.serializer", StringSerializer.class, "value.serializer", StringSerializer.class));
      var created = new KafkaProducer<String, String>(settings);
      if (isTransactional) {
        created.initTransactions();
        created.beginTransaction();
      }
      return created;
    });
    List<java.util.concurrent.Future<RecordMetadata>> results = new ArrayList<>();
    for (JsonNode message : request.get("messages")) {
      var record = new ProducerRecord<>(topic, JSON.convertValue(message.get("partition"), Integer.class),
          JSON.convertValue(message.get("timestamp"), Long.class), message.get("key").textValue(),
          message.get("value").textValue());
      message.get("headers").properties()
          .forEach(header -> record.headers().add(header.getKey(), header.getValue().asText().getBytes()));
      results.add(producer.send(record));
    }
    producer.flush();
    List<Long> offsets = new ArrayList<>();
    for (var result : results) offsets.add(result.get().offset());
    if (request.get("outcome").isTextual()) {
      if (request.get("outcome").asText().equals("commit")) {
        producer.commitTransaction();
      } else {
        producer.abortTransaction();
      }
      producer.beginTransaction();
    }
    return offsets;
  }

  private KafkaConsumer<String, String> createConsumer(JsonNode request) {
    Map<String, Object> settings = readClientSettings(request);
    settings.putAll(Map.of("key.deserializer", StringDeserializer.class, "value.deserializer", StringDeserializer.class));
    return new KafkaConsumer<>(settings);
  }

  private static List<TopicPartition> listPartitions(KafkaConsumer<String, String> consumer, String topic) {
    return consumer.partitionsFor(topic).stream().map(info -> info.partition()).sorted()
        .map(index -> new TopicPartition(topic, index)).toList();
  }

  private List<Long> listEndOffsets(String topic, JsonNode request) {
    try (var consumer = createConsumer(request)) {
      var partitions = listPartitions(consumer, topic);
      return partitions.stream().map(consumer.endOffsets(partitions)::get).toList();
    }
  }

  /** Reads what is visible now. With a path, it writes the values there as lines instead of returning messages. */
  private List<Map<String, Object>> consume(String topic, JsonNode request) throws IOException {
    List<Map<String, Object>> messages = new ArrayList<>();
    String path = request.get("path").textValue();
    try (var consumer = createConsumer(request);
        Writer file = path == null ? null : Files.newBufferedWriter(Path.of(path))) {
      var partitions = listPartitions(consumer, topic);
      consumer.assign(partitions);
      consumer.seekToBeginning(partitions);
      Map<TopicPartition, Long> endOffsets = consumer.endOffsets(partitions);
      while (partitions.stream().anyMatch(partition -> consumer.position(partition) < endOffsets.get(partition))) {
        for (ConsumerRecord<String, String> record : consumer.poll(Duration.ofMillis(20))) {
          if (file != null) {
            file.append(record.value()).append('\n');
          } else {
            messages.add(describe(record));
          }
        }
      }
    }
    return messages;
  }

  private static Map<String, Object> describe(ConsumerRecord<String, String> record) {
    Map<String, String> headers = new HashMap<>();
    record.headers().forEach(header -> headers.put(header.key(), new String(header.value())));
    Map<String, Object> message = new HashMap<>(Map.of(
        "partition", record.partition(), "offset", record.offset(), "timestamp", record.timestamp(), "headers", headers));
    message.put("key", record.key());
    message.put("value", record.value());
    return message;
  }
}
