import static com.hazelcast.jet.aggregate.AggregateOperations.allOf;
import static com.hazelcast.jet.aggregate.AggregateOperations.averagingDouble;
import static com.hazelcast.jet.aggregate.AggregateOperations.counting;
import static com.hazelcast.jet.aggregate.AggregateOperations.filtering;
import static com.hazelcast.jet.aggregate.AggregateOperations.mapping;
import static com.hazelcast.jet.aggregate.AggregateOperations.reducing;
import static com.hazelcast.jet.aggregate.AggregateOperations.summingLong;
import static com.hazelcast.jet.aggregate.AggregateOperations.toList;
import static com.hazelcast.jet.aggregate.AggregateOperations.toSet;
import static com.hazelcast.jet.pipeline.WindowDefinition.session;
import static com.hazelcast.jet.pipeline.WindowDefinition.sliding;
import static com.hazelcast.jet.pipeline.WindowDefinition.tumbling;

import com.hazelcast.function.FunctionEx;
import com.hazelcast.jet.Traversers;
import com.hazelcast.jet.Util;
import com.hazelcast.jet.pipeline.Pipeline;
import com.hazelcast.jet.pipeline.Sinks;
import com.hazelcast.jet.pipeline.StreamStage;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;

/** The queries of workloads/ that Jet's pipeline API has windows for. Each row is written as comma-separated text. */
final class JetQueries {
  private static final long WINDOW_MS = 10_000;

  private JetQueries() {}

  static Pipeline createPipeline(String workload) {
    Pipeline pipeline = Pipeline.create();
    switch (workload) {
      case "nexmark-q5" -> addHotItems(readJson(pipeline, JetEvents.Nexmark.class));
      case "nexmark-q8" -> addNewUsers(readJson(pipeline, JetEvents.Nexmark.class));
      case "nexmark-q11" -> addUserSessions(readJson(pipeline, JetEvents.Nexmark.class));
      case "nested" -> addRequestStatistics(readJson(pipeline, JetEvents.Nested.class));
      case "window-join" -> addScannedItems(readJson(pipeline, JetEvents.Order.class));
      case "sessions" -> addVisits(readJson(pipeline, JetEvents.PageView.class));
      case "csv" -> addSymbolVolume(LineSource.readEvents(pipeline, JetEvents.Trade::new));
      default -> throw new IllegalArgumentException("no Jet pipeline for the workload " + workload);
    }
    return pipeline;
  }

  private static <T extends LineSource.Event> StreamStage<T> readJson(Pipeline pipeline, Class<T> type) {
    return LineSource.readEvents(pipeline, line -> JetEvents.parseJson(line, type));
  }

  private static <T> void writeRows(StreamStage<T> rows, String sink, FunctionEx<T, String> formatRow) {
    rows.writeTo(Sinks.<T>filesBuilder("jet-output/" + sink).toStringFn(formatRow).build());
  }

  private static void addHotItems(StreamStage<JetEvents.Nexmark> events) {
    var counts = events.filter(event -> event.event_type == 2)
        .window(sliding(WINDOW_MS, 2000))
        .groupingKey(event -> event.bid.auction())
        .aggregate(counting())
        .map(result -> Util.entry(result.key(), result.result()));
    var hottest = counts.window(tumbling(2000)).aggregate(toList()).flatMap(window -> {
      long maximum = window.result().stream().mapToLong(Map.Entry::getValue).max().orElseThrow();
      return Traversers.traverseIterable(window.result()).filter(entry -> entry.getValue() == maximum);
    });
    writeRows(hottest, "q5", entry -> entry.getKey() + "," + entry.getValue());
  }

  private static void addNewUsers(StreamStage<JetEvents.Nexmark> events) {
    var sellers = events.filter(event -> event.event_type == 1).groupingKey(event -> event.auction.seller());
    var users = events.filter(event -> event.event_type == 0)
        .map(event -> event.person)
        .groupingKey(JetEvents.Nexmark.Person::id)
        .window(tumbling(WINDOW_MS))
        .aggregate2(toSet(), sellers, counting())
        .filter(window -> window.result().f1() > 0)
        .flatMap(window -> Traversers.traverseIterable(window.result().f0())
            .map(person -> person.id() + "," + person.name() + "," + window.start()));
    writeRows(users, "q8", row -> row);
  }

  private static void addUserSessions(StreamStage<JetEvents.Nexmark> events) {
    var sessions = events.filter(event -> event.event_type == 2)
        .groupingKey(event -> event.bid.bidder())
        .window(session(WINDOW_MS))
        .aggregate(counting());
    writeRows(sessions, "q11", row -> row.key() + "," + row.result() + "," + row.start() + "," + row.end());
  }

  private static void addRequestStatistics(StreamStage<JetEvents.Nested> events) {
    var cities = events.groupingKey(event -> event.account.address().city())
        .window(tumbling(WINDOW_MS))
        .aggregate(allOf(
            counting(),
            reducing(BigDecimal.ZERO, (JetEvents.Nested event) -> event.items.get(0).price(), BigDecimal::add, null)));
    writeRows(cities, "city_revenue", row -> row.end() + "," + row.key().replace('\n', ' ') + "," + row.result());
    var paths = events.map(event -> event.request)
        .groupingKey(JetEvents.Nested.Request::path)
        .window(tumbling(WINDOW_MS))
        .aggregate(allOf(
            filtering((JetEvents.Nested.Request request) -> request.status() >= 500, counting()),
            averagingDouble(JetEvents.Nested.Request::latency_ms)));
    writeRows(paths, "path_latency", row -> row.end() + "," + row.key() + "," + row.result());
  }

  private static void addScannedItems(StreamStage<JetEvents.Order> events) {
    var scans = events.filter(event -> event.kind.equals("scan")).groupingKey(event -> event.order_id);
    var rows = events.filter(event -> event.kind.equals("item"))
        .groupingKey(event -> event.order_id)
        .window(tumbling(WINDOW_MS))
        .aggregate2(
            mapping((JetEvents.Order item) -> item.amount, toList()),
            scans,
            mapping((JetEvents.Order scan) -> scan.site + "," + scan.event_time, toList()))
        .flatMap(window -> Traversers.traverseIterable(window.result().f0())
            .flatMap(amount -> Traversers.traverseIterable(window.result().f1())
                .map(scan -> window.key() + "," + amount + "," + scan)));
    writeRows(rows, "scanned_items", row -> row);
  }

  private static void addVisits(StreamStage<JetEvents.PageView> events) {
    var visits = events.groupingKey(event -> event.visitor)
        .window(session(30_000))
        .aggregate(allOf(
            counting(),
            mapping((JetEvents.PageView view) -> view.page, toSet()),
            mapping((JetEvents.PageView view) -> view.product_id, toSet()),
            (count, pages, products) -> List.of(count, pages.size(), products.size())));
    writeRows(visits, "visits", row -> row.key() + "," + row.start() + "," + row.result());
  }

  private static void addSymbolVolume(StreamStage<JetEvents.Trade> trades) {
    var volumes = trades.groupingKey(trade -> trade.symbol)
        .window(tumbling(WINDOW_MS))
        .aggregate(allOf(
            counting(),
            summingLong((JetEvents.Trade trade) -> trade.quantity * trade.priceCents),
            reducing(0L, (JetEvents.Trade trade) -> trade.priceCents, Math::max, null)));
    writeRows(volumes, "symbol_volume", row -> row.end() + "," + row.key() + "," + row.result());
  }
}
