#include "formats/avro/avro_encoder.h"

#include <algorithm>

#include "expression/map_order.h"

namespace lockstep {
namespace {

// Returns the index of the branch other than null, of a union of two.
size_t GetValueBranch(const AvroType& union_type) { return union_type.children[0]->kind == AvroKind::kNull; }

// As BigInteger.toByteArray: big-endian two's complement, of the least length.
void AppendDecimal(Int128 value, OutputBuffer& output) {
  int size = 1;
  for (Int128 rest = (value < 0 ? ~value : value) >> 7; rest != 0; rest >>= 8) ++size;
  AppendAvroLong(size, output);
  while (size-- > 0) output.Append(static_cast<char>(value >> size * 8));
}

class AvroEncoder final : public Encoder {
 public:
  AvroEncoder(Schema schema, std::shared_ptr<const AvroSchema> avro, std::function<std::string()> get_prefix)
      : schema_(std::move(schema)), avro_(std::move(avro)), get_prefix_(std::move(get_prefix)) {}

  void Encode(const Batch& rows, std::string_view terminator, std::string& output,
              std::vector<size_t>& row_ends) override {
    if (rows.row_count == 0) return;
    const std::string prefix = get_prefix_();
    EncodeRows(rows.row_count, terminator, buffer_, output, row_ends, [&](size_t row) {
      buffer_.Append(prefix);
      for (size_t index = 0; index < schema_.size(); ++index) {
        AppendElement(*rows.columns[index], row, schema_[index], *avro_->root().children[index]);
      }
    });
  }

 private:
  // Writes integers and strings without building a Value.
  void AppendElement(const Column& column, size_t row, const Field& field, const AvroType& avro) {
    const bool is_union = avro.kind == AvroKind::kUnion;
    const AvroKind kind = is_union ? avro.children[GetValueBranch(avro)]->kind : avro.kind;
    const bool is_integer = (kind == AvroKind::kInt || kind == AvroKind::kLong) && column.storage() == Storage::kInt64;
    if (column.IsNull(row) || (!is_integer && kind != AvroKind::kString))
      return AppendValue(column.GetValue(row), field, avro);
    if (is_union) AppendAvroLong(static_cast<int64_t>(GetValueBranch(avro)), buffer_);
    if (is_integer) return AppendAvroLong(column.data<int64_t>()[row], buffer_);
    const std::string_view text = column.data<StringRef>()[row].view();
    AppendAvroLong(std::ssize(text), buffer_);
    buffer_.AppendPadded(text);
  }

  void AppendValue(const Value& value, const Field& field, const AvroType& avro) {
    if (avro.kind == AvroKind::kUnion) {
      const size_t branch = GetValueBranch(avro) ^ value.IsNull();
      AppendAvroLong(static_cast<int64_t>(branch), buffer_);
      return AppendValue(value, field, *avro.children[branch]);
    }
    if (avro.kind == AvroKind::kNull) return;
    if (value.IsNull()) throw JobError("Avro cannot write NULL to the NOT NULL field '{}'", field.name);
    switch (avro.kind) {
      case AvroKind::kBoolean:
        return buffer_.Append(static_cast<char>(value.Get<bool>()));
      case AvroKind::kInt:
      case AvroKind::kLong:
        return AppendAvroLong(field.type.IsTimestamp() ? value.Get<Timestamp>().millis : value.Get<int64_t>(), buffer_);
      case AvroKind::kFloat:
        return AppendRawBytes(static_cast<float>(value.Get<double>()), buffer_);
      case AvroKind::kDouble:
        return AppendRawBytes(value.Get<double>(), buffer_);
      case AvroKind::kBytes:
      case AvroKind::kString:
        if (field.type.kind == TypeKind::kDecimal) return AppendDecimal(value.Get<Int128>(), buffer_);
        return AppendAvroBytes(value.Get<std::string>(), buffer_);
      case AvroKind::kRecord:
        for (size_t index = 0; index < avro.children.size(); ++index) {
          AppendValue(value.Get<Row>()[index], field.type.fields[index], *avro.children[index]);
        }
        return;
      case AvroKind::kArray:
        return AppendCollection(value.Get<Row>(), field, avro);
      case AvroKind::kMap:
        return AppendMap(value.Get<Row>(), field, avro);
      default:
        throw JobError("as in Flink, field '{}' cannot be written as an Avro {}", field.name,
                       GetAvroKindName(avro.kind));
    }
  }

  void AppendMap(Row entries, const Field& field, const AvroType& avro) {
    ApplyHashMapOrder(entries, JavaKeyClass::kString, GetHashMapCapacity(entries.size() / 2));
    AppendCollection(entries, field, avro);
  }

  void AppendCollection(const Row& items, const Field& field, const AvroType& avro) {
    const size_t stride = field.type.fields.size();
    if (!items.empty()) AppendAvroLong(static_cast<int64_t>(items.size() / stride), buffer_);
    for (size_t index = 0; index < items.size(); index += stride) {
      if (avro.kind == AvroKind::kMap) {
        if (items[index].IsNull()) throw JobError("Avro cannot write a NULL key in field '{}'", field.name);
        AppendAvroBytes(items[index].Get<std::string>(), buffer_);
      }
      AppendValue(items[index + stride - 1], field.type.fields.back(), *avro.children[0]);
    }
    AppendAvroLong(0, buffer_);
  }

  const Schema schema_;
  const std::shared_ptr<const AvroSchema> avro_;
  const std::function<std::string()> get_prefix_;
  OutputBuffer buffer_;
};

}  // namespace

bool MatchesAvroType(const Field& field, const AvroType& avro) {
  const bool is_nullable = avro.kind == AvroKind::kUnion && avro.children.size() == 2 &&
                           avro.children[1 - GetValueBranch(avro)]->kind == AvroKind::kNull;
  const AvroType& value = is_nullable ? *avro.children[GetValueBranch(avro)] : avro;
  const AvroKind kind = value.kind == AvroKind::kEnum    ? AvroKind::kString
                        : value.kind == AvroKind::kFixed ? AvroKind::kBytes
                                                         : value.kind;
  const Schema& fields = field.type.fields;
  if (is_nullable == field.is_not_null || kind != GetAvroKind(field.type) || value.scale != field.type.scale)
    return false;
  if (kind != AvroKind::kRecord) return fields.empty() || MatchesAvroType(fields.back(), *value.children[0]);
  return std::ranges::equal(fields, value.names, {}, &Field::name) &&
         std::ranges::equal(fields, value.children,
                            [](const Field& child, const AvroType* type) { return MatchesAvroType(child, *type); });
}

std::unique_ptr<Encoder> CreateAvroEncoder(const Schema& schema, std::shared_ptr<const AvroSchema> avro,
                                           std::function<std::string()> get_prefix) {
  return std::make_unique<AvroEncoder>(schema, std::move(avro), std::move(get_prefix));
}

}  // namespace lockstep
