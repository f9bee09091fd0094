import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.Serializable;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;

/** The fields of the workloads' records that their queries read. Jackson skips the others. */
final class JetEvents {
  private static final ObjectMapper MAPPER =
      new ObjectMapper().disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

  private JetEvents() {}

  static <T> T parseJson(String line, Class<T> type) throws IOException {
    return MAPPER.readValue(line, type);
  }

  static final class Nexmark extends LineSource.Event {
    record Person(long id, String name) implements Serializable {}
    record Auction(long seller) {}
    record Bid(long auction, long bidder) {}

    public int event_type;
    public Person person;
    public Auction auction;
    public Bid bid;
  }

  static final class Nested extends LineSource.Event {
    record Address(String city) {}
    record Account(Address address) {}
    record Request(String path, int status, double latency_ms) {}
    record Item(BigDecimal price) {}

    public Account account;
    public Request request;
    public List<Item> items;
  }

  static final class Order extends LineSource.Event {
    public String kind;
    public long order_id;
    public String site;
    public BigDecimal amount;
  }

  static final class PageView extends LineSource.Event {
    public String visitor;
    public long product_id;
    public String page;
  }

  static final class Trade extends LineSource.Event {
    final String symbol;
    final int quantity;
    final long priceCents;

    Trade(String csvLine) {
      List<String> fields = new ArrayList<>();
      for (int begin = 0; begin < csvLine.length(); ) {
        int end = csvLine.indexOf(',', csvLine.charAt(begin) == '"' ? csvLine.indexOf('"', begin + 1) : begin);
        end = end < 0 ? csvLine.length() : end;
        fields.add(csvLine.substring(begin, end));
        begin = end + 1;
      }
      symbol = fields.get(2);
      quantity = Integer.parseInt(fields.get(4));
      priceCents = Long.parseLong(fields.get(5));
      event_time = fields.get(7);
    }
  }
}
