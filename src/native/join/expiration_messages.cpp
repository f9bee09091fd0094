#include "native/join/expiration_messages.h"

#include "common/bytes.h"
#include "native/row_store.h"
#include "native/sort_key.h"

namespace lockstep {
namespace {

template <typename Message, typename Visit>
void VisitFields(Message& message, const Visit& visit) {
  const auto visit_all = [&](auto&... fields) { (visit(fields), ...); };
  visit_all(message.kind, message.row_ids[0], message.row_ids[1], message.side, message.order_key,
            message.last_match_time, message.key, message.expiry_time, message.eviction_time, message.evicting_rows,
            message.fired_timers[0], message.fired_timers[1]);
}

}  // namespace

std::string EncodeExpirationMessage(const ExpirationMessage& message) {
  std::string bytes;
  VisitFields(message, [&](const auto& field) {
    if constexpr (requires { field.size(); }) {
      ByteWriter(bytes).WriteString({reinterpret_cast<const char*>(field.data()), std::span(field).size_bytes()});
    } else {
      ByteWriter(bytes).Write(field);
    }
  });
  return bytes;
}

ExpirationMessage DecodeExpirationMessage(std::string_view bytes) {
  ExpirationMessage message;
  if (bytes.empty()) return message;
  ByteReader reader(bytes);
  VisitFields(message, [&]<typename T>(T& field) {
    if constexpr (requires { field.size(); }) {
      for (ByteReader elements(reader.ReadString()); !elements.remaining().empty();)
        field.push_back(elements.Read<typename T::value_type>());
    } else {
      field = reader.Read<T>();
    }
  });
  return message;
}

Batch AttachMessages(Batch rows, std::span<const int64_t> watermarks, std::span<const std::string> messages) {
  auto column = std::make_shared<Column>(DataType{TypeKind::kBytes}, messages.size());
  for (size_t row = 0; row < messages.size(); ++row) column->SetString(row, messages[row]);
  rows.columns.insert(rows.columns.end(), {MakeBigIntColumn(watermarks), std::move(column)});
  return rows;
}

std::string MakeRowId(int64_t eviction_time, const OrderKey& input_order_key, uint64_t number) {
  std::string row_id;
  ByteWriter writer(row_id);
  writer.Write(std::array{eviction_time, input_order_key.partition_id, input_order_key.position});
  writer.WriteVarint(number);
  return row_id;
}

int64_t GetRowIdEvictionTime(std::string_view row_id) { return ByteReader(row_id).Read<int64_t>(); }

std::string EncodePaddingSortKey(int64_t timer_time, size_t side, std::string_view key, int64_t expiry_time) {
  std::string sort_key;
  AppendSortKeyInteger(timer_time, sort_key);
  (sort_key += static_cast<char>(side)) += key;
  AppendSortKeyInteger(expiry_time, sort_key);
  return sort_key;
}

void StampUnorderedResults(Batch& rows, ColumnPtr output_watermarks, int64_t position) {
  rows.order = {std::move(output_watermarks), MakeBigIntColumn(std::vector<int64_t>(rows.row_count, -1)),
                MakeBigIntColumn(std::vector(rows.row_count, position))};
}

}  // namespace lockstep
