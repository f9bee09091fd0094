import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.*;
import java.nio.file.*;
import java.time.*;
import java.util.*;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/**
 * Digests Vireo's output as it appears, for kafka_output.py. When its standard input ends, it reads what is left and
 * writes its results into RESULT_DIRECTORY. The sample has the keys that are divisible by the greatest power of two
 * that leaves at least MIN_KEY_COUNT of them, or else by the power of two MIN_DIVISOR.
 *
 * <pre>
 * OutputDigest RESULT_DIRECTORY MIN_DIVISOR MIN_KEY_COUNT directory OUTPUT_DIRECTORY...   (deletes the files that it has read)
 * OutputDigest RESULT_DIRECTORY MIN_DIVISOR MIN_KEY_COUNT kafka SERVERS TOPIC_PREFIX SINK...
 * </pre>
 */
public class OutputDigest {
  /** Sessions end at any millisecond, so the windows of one such interval share a digest. */
  private static final long BUCKET_MS = 100;
  private static final int MAX_SAMPLE_BITS = 16;
  private static final int POLLED_BUSY_PARTITION_COUNT = 24;

  private record Key(String text, int trailingZeroCount) {}

  private static final class Digest {
    long rowCount, hashSum, maxWindowEndMs, visibleTimeMs;
    /** By the base-2 logarithm of the sample's divisor. */
    final long[] sampledRowCounts = new long[MAX_SAMPLE_BITS + 1], sampledHashSums = new long[MAX_SAMPLE_BITS + 1];
  }

  private final Map<String, Map<Long, Digest>> digests = new TreeMap<>();
  private final Set<Key> sampledKeys = new HashSet<>();
  private final List<String> sparseBids = new ArrayList<>();
  private final Queue<String> inputProgress = new java.util.concurrent.ConcurrentLinkedQueue<>();
  private final long minKeyCount;
  private int sampleBits = 0;
  private long nextSampleKeyCount = 0;
  private volatile boolean isStopping;

  OutputDigest(long minDivisor, long minKeyCount) {
    this.sampleBits = Long.numberOfTrailingZeros(minDivisor);
    this.minKeyCount = minKeyCount;
  }

  public static void main(String[] arguments) throws Exception {
    var digest = new OutputDigest(Long.parseLong(arguments[1]), Long.parseLong(arguments[2]));
    new Thread(digest::waitForEndOfInput).start();
    if (arguments[3].equals("directory")) {
      digest.readDirectories(List.of(arguments).subList(4, arguments.length));
    } else {
      digest.readTopics(arguments[4], arguments[5], List.of(arguments).subList(6, arguments.length));
    }
    digest.writeResults(Path.of(arguments[0]));
  }

  private void waitForEndOfInput() {
    try {
      System.in.readAllBytes();
    } catch (IOException error) {
      error.printStackTrace();
    }
    isStopping = true;
  }

  private void readDirectories(List<String> directories) throws Exception {
    for (boolean isLastPass = false; !isLastPass; Thread.sleep(200)) {
      isLastPass = isStopping;
      for (File sink : directories.stream().flatMap(name -> Arrays.stream(listVisibleFiles(new File(name)))).toList()) {
        for (File file : listVisibleFiles(sink)) {
          try (var lines = Files.lines(file.toPath(), ISO_8859_1)) {
            lines.forEach(row -> addRow(sink.getName(), row, 0));
          }
          Files.delete(file.toPath());
        }
      }
    }
  }

  private static File[] listVisibleFiles(File directory) {
    File[] files = directory.listFiles((parent, name) -> !name.startsWith(".") && !name.startsWith("_"));
    return files == null ? new File[0] : files;
  }

  /** Also reads the nearly idle partitions of the input, which decide when a window can close. */
  private void readTopics(String servers, String prefix, List<String> sinks) {
    Map<String, Object> settings = Map.of("bootstrap.servers", servers, "isolation.level", "read_committed",
        "auto.offset.reset", "none", "fetch.max.wait.ms", 50, "max.poll.records", 10_000, "receive.buffer.bytes", -1,
        "max.partition.fetch.bytes", 8 << 20);
    try (var consumer = new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
      List<TopicPartition> partitions = new ArrayList<>();
      for (String sink : sinks) {
        consumer.partitionsFor(prefix + sink).forEach(info -> partitions.add(new TopicPartition(info.topic(), info.partition())));
      }
      String source = "bid";
      for (int index = 63; index < consumer.partitionsFor(source).size(); index += 64) {
        partitions.add(new TopicPartition(source, index));
      }
      consumer.assign(partitions);
      partitions.forEach(partition -> consumer.seek(partition, 0));
      int partitionCount = consumer.partitionsFor(source).size();
      Thread.ofPlatform().daemon().start(() -> pollInputProgress(servers, source, partitionCount));
      System.out.println("ready");
      Map<TopicPartition, Long> endOffsets = null;
      while (endOffsets == null || endOffsets.entrySet().stream().anyMatch(end -> consumer.position(end.getKey()) < end.getValue())) {
        if (isStopping && endOffsets == null) endOffsets = consumer.endOffsets(partitions);
        ConsumerRecords<byte[], byte[]> records = consumer.poll(Duration.ofMillis(50));
        long nowMs = System.currentTimeMillis();
        for (TopicPartition partition : records.partitions()) {
          boolean isSource = partition.topic().equals(source);
          String sink = isSource ? null : partition.topic().substring(prefix.length());
          for (ConsumerRecord<byte[], byte[]> record : records.records(partition)) {
            String row = new String(record.value(), ISO_8859_1);
            if (isSource) {
              sparseBids.add(partition.partition() + " " + record.timestamp() + " " + parseTimestamp(row, "\"event_time\":\""));
            } else {
              addRow(sink, row, nowMs);
            }
          }
        }
      }
    }
  }

  /** A bid's timestamp is its scheduled send time, so only the broker shows when a late producer has appended it. */
  private void pollInputProgress(String servers, String topic, int partitionCount) {
    Map<TopicPartition, OffsetSpec> request = new HashMap<>();
    for (int index = 0; index < partitionCount; index++) {
      if (index < POLLED_BUSY_PARTITION_COUNT || index % 64 == 63) request.put(new TopicPartition(topic, index), OffsetSpec.maxTimestamp());
    }
    try (Admin admin = Admin.create(Map.<String, Object>of("bootstrap.servers", servers))) {
      for (; !isStopping; Thread.sleep(100)) {
        long nowMs = System.currentTimeMillis();
        admin.listOffsets(request).all().get().forEach((partition, last) -> inputProgress.add(partition.partition() + " " + last.timestamp() + " " + nowMs));
      }
    } catch (Exception error) {
      error.printStackTrace();
    }
  }

  private void addRow(String sink, String row, long visibleTimeMs) {
    long windowEndMs = parseTimestamp(row, "\"window_end\":\"");
    Digest digest = digests.computeIfAbsent(sink, key -> new HashMap<>()).computeIfAbsent(windowEndMs / BUCKET_MS, key -> new Digest());
    long hash = computeHash(row);
    digest.rowCount++;
    digest.hashSum += hash;
    digest.maxWindowEndMs = Math.max(digest.maxWindowEndMs, windowEndMs);
    digest.visibleTimeMs = visibleTimeMs;
    Key key = findKey(row);
    if (key == null || key.trailingZeroCount < sampleBits) return;
    for (int bits = sampleBits; bits <= key.trailingZeroCount; bits++) {
      digest.sampledRowCounts[bits]++;
      digest.sampledHashSums[bits] += hash;
    }
    if (sampledKeys.add(key) && key.trailingZeroCount > sampleBits && ++nextSampleKeyCount >= minKeyCount) {
      sampleBits++;
      sampledKeys.removeIf(other -> other.trailingZeroCount < sampleBits);
      nextSampleKeyCount = sampledKeys.stream().filter(other -> other.trailingZeroCount > sampleBits).count();
    }
  }

  /** The number in a key is that of `lockstep generate --sample`. */
  private static Key findKey(String row) {
    int start = findValue(row, "\"user_id\":\"");
    if (start >= 0) return createKey(row.substring(start, start + 36), Long.parseLong(row, start, start + 8, 16));
    start = findValue(row, "\"bidder_id\":");
    if (start < 0 || row.startsWith("null", start)) return null;
    int end = row.indexOf(',', start);
    return createKey(row.substring(start, end), Long.parseLong(row, start, end, 10));
  }

  private static Key createKey(String text, long number) {
    return new Key(text, Math.min(Long.numberOfTrailingZeros(number), MAX_SAMPLE_BITS));
  }

  private static int findValue(String row, String prefix) {
    int index = row.indexOf(prefix);
    return index < 0 ? -1 : index + prefix.length();
  }

  private static long parseTimestamp(String row, String prefix) {
    int start = findValue(row, prefix);
    int[] fields = new int[6];
    for (int index = 0, position = start; index < fields.length; index++) {
      int end = position + (index == 0 ? 4 : 2);
      fields[index] = Integer.parseInt(row, position, end, 10);
      position = end + 1;
    }
    long timeMs = LocalDateTime.of(fields[0], fields[1], fields[2], fields[3], fields[4], fields[5]).toEpochSecond(ZoneOffset.UTC) * 1000;
    if (row.charAt(start + 19) != '.') return timeMs;
    for (int position = start + 20, unit = 100; row.charAt(position) != '"'; position++, unit /= 10) {
      timeMs += (row.charAt(position) - '0') * unit;
    }
    return timeMs;
  }

  /** FNV-1a, mixed at the end so that differences cannot cancel in a sum of hashes. */
  private static long computeHash(String row) {
    long hash = 0xcbf29ce484222325L;
    for (int index = 0; index < row.length(); index++) hash = (hash ^ row.charAt(index)) * 0x100000001b3L;
    return new SplittableRandom(hash).nextLong();
  }

  private void writeResults(Path directory) throws IOException {
    Files.createDirectories(directory);
    try (var file = new PrintWriter(Files.newBufferedWriter(directory.resolve("digests.txt")))) {
      digests.forEach((sink, buckets) -> buckets.forEach((bucket, digest) -> file.printf("%s %d %d %d %d %d %d %d%n",
          sink, (bucket + 1) * BUCKET_MS - 1, digest.rowCount, digest.hashSum, digest.sampledRowCounts[sampleBits],
          digest.sampledHashSums[sampleBits], digest.maxWindowEndMs, digest.visibleTimeMs)));
    }
    Files.writeString(directory.resolve("sample.txt"), (1 << sampleBits) + " " + sampledKeys.size());
    Files.write(directory.resolve("sparse-bids.txt"), sparseBids);
    Files.write(directory.resolve("input-progress.txt"), inputProgress);
  }
}
