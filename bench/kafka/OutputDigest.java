import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.*;
import java.nio.file.*;
import java.time.*;
import java.util.*;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/**
 * Digests Vireo's output as it appears, for kafka_output.py. When its standard input ends, it reads what is left and
 * writes its results into RESULT_DIRECTORY.
 *
 * <pre>
 * OutputDigest RESULT_DIRECTORY SAMPLE_DIVISOR directory OUTPUT_DIRECTORY      (deletes the files that it has read)
 * OutputDigest RESULT_DIRECTORY SAMPLE_DIVISOR kafka SERVERS TOPIC_PREFIX SINK...
 * </pre>
 */
public class OutputDigest {
  /** Sessions end at any millisecond, so the windows of one such interval share a digest. */
  private static final long BUCKET_MS = 100;

  private static final class Digest {
    long rowCount, hashSum, sampledRowCount, sampledHashSum, maxWindowEndMs, visibleTimeMs;
  }

  private final Map<String, Map<Long, Digest>> digests = new TreeMap<>();
  private final Set<String> sampledKeys = new HashSet<>();
  private final List<String> sparseBids = new ArrayList<>();
  private final long sampleDivisor;
  private volatile boolean isStopping;

  OutputDigest(long sampleDivisor) {
    this.sampleDivisor = sampleDivisor;
  }

  public static void main(String[] arguments) throws Exception {
    var digest = new OutputDigest(Long.parseLong(arguments[1]));
    new Thread(digest::waitForEndOfInput).start();
    if (arguments[2].equals("directory")) {
      digest.readDirectory(Path.of(arguments[3]));
    } else {
      digest.readTopics(arguments[3], arguments[4], List.of(arguments).subList(5, arguments.length));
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

  private void readDirectory(Path directory) throws Exception {
    for (boolean isLastPass = false; !isLastPass; Thread.sleep(200)) {
      isLastPass = isStopping;
      for (File sink : listVisibleFiles(directory.toFile())) {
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

  private void addRow(String sink, String row, long visibleTimeMs) {
    long windowEndMs = parseTimestamp(row, "\"window_end\":\"");
    Digest digest = digests.computeIfAbsent(sink, key -> new HashMap<>()).computeIfAbsent(windowEndMs / BUCKET_MS, key -> new Digest());
    long hash = computeHash(row);
    digest.rowCount++;
    digest.hashSum += hash;
    digest.maxWindowEndMs = Math.max(digest.maxWindowEndMs, windowEndMs);
    digest.visibleTimeMs = visibleTimeMs;
    String key = findSampledKey(row);
    if (key == null) return;
    sampledKeys.add(key);
    digest.sampledRowCount++;
    digest.sampledHashSum += hash;
  }

  /** The rule is that of `lockstep generate --sample`. */
  private String findSampledKey(String row) {
    int start = findValue(row, "\"user_id\":\"");
    if (start >= 0) return Long.parseLong(row, start, start + 8, 16) % sampleDivisor == 0 ? row.substring(start, start + 36) : null;
    start = findValue(row, "\"bidder_id\":");
    if (start < 0) return null;
    int end = row.indexOf(',', start);
    return Long.parseLong(row, start, end, 10) % sampleDivisor == 0 ? row.substring(start, end) : null;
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
          sink, (bucket + 1) * BUCKET_MS - 1, digest.rowCount, digest.hashSum, digest.sampledRowCount,
          digest.sampledHashSum, digest.maxWindowEndMs, digest.visibleTimeMs)));
    }
    Files.write(directory.resolve("sampled-keys.txt"), sampledKeys);
    Files.write(directory.resolve("sparse-bids.txt"), sparseBids);
  }
}
