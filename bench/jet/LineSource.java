import com.hazelcast.function.FunctionEx;
import com.hazelcast.jet.Traverser;
import com.hazelcast.jet.Traversers;
import com.hazelcast.jet.core.AbstractProcessor;
import com.hazelcast.jet.core.EventTimeMapper;
import com.hazelcast.jet.core.EventTimePolicy;
import com.hazelcast.jet.core.ProcessorMetaSupplier;
import com.hazelcast.jet.pipeline.Pipeline;
import com.hazelcast.jet.pipeline.Sources;
import com.hazelcast.jet.pipeline.StreamStage;
import java.io.BufferedReader;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Reads each file of input/events as a partition with its own watermark, as Jet's Kafka source does. Jet's file sources
 * read one file after another, which would make most records late. It cannot restore from a snapshot.
 */
final class LineSource<T extends LineSource.Event> extends AbstractProcessor {
  private static final long WATERMARK_DELAY_MS = 4000;
  private static final int LINES_PER_TURN = 256;

  /** A record whose time has the form 2027-01-06 11:58:59.927. */
  static class Event {
    public String event_time;

    long parseTime() {
      long days = LocalDate.of(parseDigits(0, 4), parseDigits(5, 7), parseDigits(8, 10)).toEpochDay();
      long seconds = ((days * 24 + parseDigits(11, 13)) * 60 + parseDigits(14, 16)) * 60 + parseDigits(17, 19);
      return seconds * 1000 + parseDigits(20, 23);
    }

    private int parseDigits(int begin, int end) {
      return Integer.parseInt(event_time, begin, end, 10);
    }
  }

  private final FunctionEx<String, T> parseLine;
  private final EventTimeMapper<T> mapper;
  private final List<BufferedReader> readers = new ArrayList<>();
  private Traverser<?> pendingItems = Traversers.empty();
  private long lineCount;

  private LineSource(FunctionEx<String, T> parseLine, EventTimePolicy<? super T> policy) {
    this.parseLine = parseLine;
    this.mapper = new EventTimeMapper<>(policy);
  }

  static <T extends Event> StreamStage<T> readEvents(Pipeline pipeline, FunctionEx<String, T> parseLine) {
    return pipeline
        .readFrom(Sources.<T>streamFromProcessorWithWatermarks(
            "events", true, policy -> ProcessorMetaSupplier.of(() -> new LineSource<>(parseLine, policy))))
        .withNativeTimestamps(WATERMARK_DELAY_MS);
  }

  @Override
  protected void init(Context context) throws IOException {
    File[] files = new File("input/events").listFiles();
    Arrays.sort(files);
    for (int index = context.globalProcessorIndex(); index < files.length; index += context.totalParallelism()) {
      readers.add(Files.newBufferedReader(files[index].toPath()));
    }
    mapper.addPartitions(readers.size());
  }

  @Override
  public boolean complete() {
    try {
      for (int count = 0; count < LINES_PER_TURN && emitFromTraverser(pendingItems); ++count) {
        if (readers.isEmpty()) {
          return true;
        }
        readLine((int) (lineCount++ / LINES_PER_TURN % readers.size()));
      }
      return false;
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  @Override
  public boolean saveToSnapshot() {
    return emitFromTraverser(pendingItems);
  }

  private void readLine(int partitionIndex) throws IOException {
    String line = readers.get(partitionIndex).readLine();
    if (line == null) {
      readers.remove(partitionIndex).close();
      pendingItems = mapper.removePartition(partitionIndex);
      return;
    }
    T event = parseLine.apply(line);
    pendingItems = mapper.flatMapEvent(event, partitionIndex, event.parseTime());
  }
}
