import java.io.*;
import java.net.*;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.*;
import java.time.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.locks.LockSupport;
import java.util.zip.CRC32;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.common.*;
import org.apache.kafka.common.message.ListOffsetsRequestData.*;
import org.apache.kafka.common.protocol.*;
import org.apache.kafka.common.requests.*;
import org.apache.kafka.common.serialization.*;

/**
 * Writes what Kafka's own read_committed consumer receives. record.py describes the files. It prints a line once it is
 * ready, and stops at the topics' end offsets after its standard input closes.
 *
 * <p>Arguments: input|output SERVERS DIRECTORY TOPIC_PREFIX NAME...
 *
 * <p>The partitions of all input topics are numbered consecutively, in the order of the names.
 */
public class Recorder {
  private static final String MARKER_PREFIX = "_lockstep.";
  private static final String EVENT_TIME_FIELD = "\"event_time\":\"";
  private static final long STEP_MS = 100;
  private static final long MIN_GAP_MS = 200;
  private static final long MAX_FETCH_DELAY_MS = 500;
  private static final int SAMPLE_INTERVAL_MS = 40;
  private static final int CONNECT_TIMEOUT_MS = 200;
  private static final int REQUEST_TIMEOUT_MS = 10_000;
  private static final short LIST_OFFSETS_VERSION = 5;

  private record Outage(long startTime, long endTime, long highWatermark, long fetchedEndOffset) {}

  private static class InputPartition {
    final int index;
    final CRC32 checksum = new CRC32();
    // By offset, the last time at which the leader reported it as the high watermark.
    final Map<Long, Long> invisibleTimes = new ConcurrentHashMap<>();
    final Queue<Outage> outages = new ConcurrentLinkedQueue<>();
    long recordCount = 0;
    long lastAppendTime = 0;
    long lastStep = 0;
    private int leaderId = -1; // The last broker that has reported a high watermark.
    private long highWatermark = 0;
    // The recent high watermarks, by the `pendingTime` of their first report.
    private final TreeMap<Long, Long> highWatermarks = new TreeMap<>(Map.of(0L, 0L));
    private long unansweredRequestTime = Long.MAX_VALUE; // Of the first request to that broker since then.

    InputPartition(int index) {
      this.index = index;
    }

    synchronized void recordRequest(int brokerId, long time) {
      if (brokerId == leaderId) unansweredRequestTime = Math.min(unansweredRequestTime, time);
    }

    /** At `pendingTime`, the broker had not sent this report yet. */
    synchronized void recordHighWatermark(int brokerId, long offset, long requestTime, long pendingTime) {
      if (offset < highWatermark) return; // The broker has been replaced as the leader.
      invisibleTimes.merge(offset, requestTime, Math::max);
      var fetched = highWatermarks.lowerEntry(Math.min(unansweredRequestTime, requestTime) - MAX_FETCH_DELAY_MS);
      if (fetched != null) highWatermarks.headMap(fetched.getKey()).clear();
      if (pendingTime - unansweredRequestTime >= MIN_GAP_MS) {
        outages.add(new Outage(unansweredRequestTime, pendingTime, highWatermark, highWatermarks.firstEntry().getValue()));
      }
      if (offset > highWatermark) highWatermarks.put(Math.max(pendingTime, highWatermarks.lastKey()), offset);
      leaderId = brokerId;
      highWatermark = offset;
      unansweredRequestTime = Long.MAX_VALUE;
    }
  }

  /**
   * Requests the high watermarks of all partitions from one broker, with one request in flight. It needs no metadata
   * and shares no client, so neither another broker nor an earlier request can delay a sample.
   */
  private class BrokerSampler implements Runnable {
    private final Node broker;
    private final ListOffsetsRequest request;
    private long pendingTime = 0; // The next response had not arrived by then. A pause of this process cannot raise it.

    BrokerSampler(Node broker, ListOffsetsRequest request) {
      this.broker = broker;
      this.request = request;
    }

    @Override
    public void run() {
      while (true) {
        pendingTime = System.currentTimeMillis();
        try (Socket socket = new Socket()) {
          socket.connect(new InetSocketAddress(broker.host(), broker.port()), CONNECT_TIMEOUT_MS);
          while (true) {
            sampleHighWatermarks(socket);
            waitForNextSample();
          }
        } catch (IOException error) {
          waitForNextSample();
        }
      }
    }

    private void waitForNextSample() {
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(SAMPLE_INTERVAL_MS));
      long time = System.currentTimeMillis();
      for (InputPartition partition : inputPartitions.values()) partition.recordRequest(broker.id(), time);
    }

    private void sampleHighWatermarks(Socket socket) throws IOException {
      RequestHeader header = new RequestHeader(ApiKeys.LIST_OFFSETS, request.version(), "recorder", 0);
      ByteBuffer body = request.serializeWithHeader(header);
      ByteBuffer frame = ByteBuffer.allocate(Integer.BYTES + body.remaining()).putInt(body.remaining()).put(body);
      long requestTime = System.currentTimeMillis();
      socket.getOutputStream().write(frame.array());
      var response = (ListOffsetsResponse) AbstractResponse.parseResponse(readFrame(socket, requestTime), header);
      for (var topic : response.topics()) {
        for (var result : topic.partitions()) {
          if (result.errorCode() != Errors.NONE.code()) continue;
          InputPartition partition = inputPartitions.get(new TopicPartition(topic.name(), result.partitionIndex()));
          partition.recordHighWatermark(broker.id(), result.offset(), requestTime, pendingTime);
        }
      }
      pendingTime = Math.max(pendingTime, requestTime);
    }

    private ByteBuffer readFrame(Socket socket, long requestTime) throws IOException {
      DataInputStream input = new DataInputStream(socket.getInputStream());
      // The wait for the first byte has short timeouts, each of which proves that no response had arrived at its start.
      socket.setSoTimeout(SAMPLE_INTERVAL_MS / 2);
      byte[] size = new byte[Integer.BYTES];
      while (true) {
        long time = System.currentTimeMillis();
        try {
          input.readFully(size, 0, 1);
          break;
        } catch (SocketTimeoutException error) {
          pendingTime = time;
          if (time > requestTime + REQUEST_TIMEOUT_MS) throw error;
        }
      }
      socket.setSoTimeout(REQUEST_TIMEOUT_MS);
      input.readFully(size, 1, size.length - 1);
      byte[] frame = new byte[ByteBuffer.wrap(size).getInt()];
      input.readFully(frame);
      return ByteBuffer.wrap(frame);
    }
  }

  private final String servers;
  private final Path directory;
  private final String topicPrefix;
  private final Map<String, Writer> files = new HashMap<>();
  private final Map<TopicPartition, InputPartition> inputPartitions = new LinkedHashMap<>();
  private final Consumer<String, String> offsetReader;

  Recorder(String servers, Path directory, String topicPrefix) throws IOException {
    this.servers = servers;
    this.directory = Files.createDirectories(directory);
    this.topicPrefix = topicPrefix;
    offsetReader = createConsumer("read_uncommitted");
  }

  public static void main(String[] arguments) throws Exception {
    Recorder recorder = new Recorder(arguments[1], Path.of(arguments[2]), arguments[3]);
    recorder.consume(arguments[0].equals("input"), List.of(arguments).subList(4, arguments.length));
    Runtime.getRuntime().halt(0);
  }

  private Consumer<String, String> createConsumer(String isolationLevel) {
    Map<String, Object> settings = Map.of("bootstrap.servers", servers, "isolation.level", isolationLevel,
        "fetch.max.wait.ms", 10, "max.poll.records", 10000, "allow.auto.create.topics", false, "auto.offset.reset", "none");
    return new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
  }

  private List<TopicPartition> listPartitions(String topic) {
    return offsetReader.partitionsFor(topic).stream().map(info -> new TopicPartition(topic, info.partition())).toList();
  }

  private void consume(boolean isInput, List<String> names) throws Exception {
    List<TopicPartition> partitions = new ArrayList<>();
    for (String name : names) {
      partitions.addAll(listPartitions(topicPrefix + name));
      if (!isInput) partitions.addAll(listPartitions(MARKER_PREFIX + topicPrefix + name));
    }
    Consumer<String, String> consumer = createConsumer("read_committed");
    consumer.assign(partitions);
    for (TopicPartition partition : partitions) consumer.seek(partition, 0);
    if (isInput) startHighWatermarkSampling(names);
    Thread inputWaiter = new Thread(() -> new Scanner(System.in).hasNext());
    inputWaiter.start();
    System.out.println("ready");
    while (inputWaiter.isAlive()) poll(consumer, isInput);
    // These are high watermarks, so an open transaction keeps the recorder running instead of hiding rows from it.
    for (var end : offsetReader.endOffsets(partitions).entrySet()) {
      while (consumer.position(end.getKey()) < end.getValue()) poll(consumer, isInput);
    }
    for (InputPartition partition : inputPartitions.values()) {
      writeLine("ends", partition.index, partition.recordCount, partition.lastAppendTime, partition.checksum.getValue());
      for (Outage outage : partition.outages) {
        writeLine("outages", partition.index, outage.startTime, outage.endTime, outage.highWatermark,
            outage.fetchedEndOffset);
      }
    }
    for (Writer file : files.values()) file.close();
  }

  /** While replication stalls, a record has its append time but lies above the high watermark. */
  private void startHighWatermarkSampling(List<String> names) {
    List<ListOffsetsTopic> topics = new ArrayList<>();
    Set<Node> brokers = new HashSet<>();
    for (String name : names) {
      ListOffsetsTopic topic = new ListOffsetsTopic().setName(topicPrefix + name);
      topics.add(topic);
      List<PartitionInfo> partitions = offsetReader.partitionsFor(topic.name());
      for (int index = 0; index < partitions.size(); ++index) {
        ListOffsetsPartition partition = new ListOffsetsPartition().setPartitionIndex(index);
        topic.partitions().add(partition.setTimestamp(ListOffsetsRequest.LATEST_TIMESTAMP));
        inputPartitions.put(new TopicPartition(topic.name(), index), new InputPartition(inputPartitions.size()));
        brokers.addAll(List.of(partitions.get(index).replicas()));
      }
    }
    var builder = ListOffsetsRequest.Builder.forConsumer(false, IsolationLevel.READ_UNCOMMITTED);
    ListOffsetsRequest request = builder.setTargetTimes(topics).build(LIST_OFFSETS_VERSION);
    for (Node broker : brokers) new Thread(new BrokerSampler(broker, request)).start();
  }

  private void poll(Consumer<String, String> consumer, boolean isInput) throws IOException {
    ConsumerRecords<String, String> records = consumer.poll(Duration.ofMillis(20));
    long receiveTime = System.currentTimeMillis();
    List<ConsumerRecord<String, String>> markers = new ArrayList<>();
    for (ConsumerRecord<String, String> record : records) {
      if (isInput) {
        recordInput(record);
      } else if (!record.topic().startsWith(MARKER_PREFIX)) {
        String sink = record.topic().substring(topicPrefix.length());
        writeLine(sink + ".rows", receiveTime, record.partition(), record.offset(), record.value());
      } else if (record.key().startsWith("complete/")) {
        markers.add(record);
      }
    }
    if (!markers.isEmpty()) recordCompleteness(markers, receiveTime);
  }

  /** The timestamp of a record is the time at which the broker appended it. */
  private void recordInput(ConsumerRecord<String, String> record) throws IOException {
    InputPartition partition = inputPartitions.get(new TopicPartition(record.topic(), record.partition()));
    String bid = record.value();
    partition.checksum.update(bid.getBytes(StandardCharsets.UTF_8));
    partition.checksum.update('\n');
    int start = bid.indexOf(EVENT_TIME_FIELD) + EVENT_TIME_FIELD.length();
    LocalDateTime eventTime = LocalDateTime.parse(bid.substring(start, bid.indexOf('"', start)).replace(' ', 'T'));
    long step = eventTime.toInstant(ZoneOffset.UTC).toEpochMilli() / STEP_MS;
    if (step > partition.lastStep) {
      partition.lastStep = step;
      writeLine("steps", partition.index, record.timestamp(), (step + 1) * STEP_MS - 1, record.offset());
    }
    long invisibleTime = Objects.requireNonNullElse(partition.invisibleTimes.remove(record.offset()), 0L);
    long gapEndTime = Math.max(record.timestamp(), invisibleTime);
    if (gapEndTime - partition.lastAppendTime >= MIN_GAP_MS) {
      writeLine("gaps", partition.index, record.offset(), partition.lastAppendTime, gapEndTime, record.timestamp());
    }
    if (record.timestamp() != partition.lastAppendTime) {
      writeLine("timestamps-" + partition.index, record.offset(), record.timestamp());
    }
    partition.lastAppendTime = record.timestamp();
    ++partition.recordCount;
  }

  private static String getOutputTopic(ConsumerRecord<String, String> marker) {
    return marker.topic().substring(MARKER_PREFIX.length());
  }

  /** One request serves all `markers`, because no row is received meanwhile. */
  private void recordCompleteness(List<ConsumerRecord<String, String>> markers, long receiveTime) throws IOException {
    Set<TopicPartition> partitions = new HashSet<>();
    for (var marker : markers) partitions.addAll(listPartitions(getOutputTopic(marker)));
    Map<String, Map<Integer, String>> endOffsets = new HashMap<>();
    offsetReader.endOffsets(partitions).forEach((key, end) ->
        endOffsets.computeIfAbsent(key.topic(), topic -> new TreeMap<>()).put(key.partition(), end.toString()));
    for (var marker : markers) {
      String topic = getOutputTopic(marker);
      String sink = topic.substring(topicPrefix.length());
      writeLine(sink + ".markers", receiveTime, String.join(",", endOffsets.get(topic).values()), marker.value());
    }
  }

  private void writeLine(String fileName, Object... fields) throws IOException {
    if (!files.containsKey(fileName)) files.put(fileName, Files.newBufferedWriter(directory.resolve(fileName)));
    StringJoiner line = new StringJoiner(" ", "", "\n");
    for (Object field : fields) line.add(field.toString());
    files.get(fileName).write(line.toString());
  }
}
