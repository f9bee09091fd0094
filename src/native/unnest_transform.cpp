#include "native/unnest_transform.h"

#include <algorithm>
#include <vector>

namespace lockstep {
namespace {

size_t CountElements(const Column& arrays, size_t row) {
  if (arrays.IsNull(row)) return 0;
  ByteReader reader(arrays.data<StringRef>()[row].view());
  return ReadElementCount(reader);
}

class UnnestTransform final : public Transform {
 public:
  explicit UnnestTransform(const LogicalNode& node)
      : unnest_(std::get<UnnestNode>(node.operation)), schema_(node.schema) {}

  Batch Apply(const Batch& input) const override {
    std::vector<uint32_t> source_rows;
    for (uint32_t row = 0; row < input.row_count; ++row) {
      const size_t element_count = CountElements(*input.columns[unnest_.array_columns.front()], row);
      source_rows.insert(source_rows.end(), std::max<size_t>(element_count, unnest_.is_outer ? 1 : 0), row);
    }
    if (source_rows.empty()) return {};
    // Copying the arrays for each of their elements would take quadratic time.
    Batch repeated{.row_count = input.row_count, .order = input.order};
    for (int column = 0; column < std::ssize(schema_); ++column) {
      if (!IsArrayColumn(column)) repeated.columns.push_back(input.columns[column]);
    }
    Batch output = TakeRows(repeated, source_rows);
    for (int column = 0; column < std::ssize(schema_); ++column) {
      if (!IsArrayColumn(column)) continue;
      output.columns.insert(output.columns.begin() + column, FlattenArrays(input, column, output.row_count));
    }
    return output;
  }

 private:
  bool IsArrayColumn(int column) const { return std::ranges::count(unnest_.array_columns, column) != 0; }

  ColumnPtr FlattenArrays(const Batch& input, int column, size_t output_row_count) const {
    auto output = std::make_shared<Column>(schema_[column].type, output_row_count);
    size_t output_row = 0;
    for (size_t row = 0; row < input.row_count; ++row) {
      const Value array = input.columns[column]->GetValue(row);
      const std::span<const Value> elements = array.IsNull() ? std::span<const Value>() : array.Get<Row>();
      LOCKSTEP_CHECK(output_row + elements.size() <= output_row_count, "column {} has over {} elements", column,
                     output_row_count);
      if (elements.empty() && unnest_.is_outer) output->SetValue(output_row++, {});
      for (const Value& element : elements) output->SetValue(output_row++, element);
    }
    LOCKSTEP_CHECK(output_row == output_row_count, "column {} has {} of {} elements", column, output_row,
                   output_row_count);
    return output;
  }

  UnnestNode unnest_;
  Schema schema_;
};

}  // namespace

std::shared_ptr<const Transform> CreateUnnestTransform(const LogicalNode& node) {
  return std::make_shared<UnnestTransform>(node);
}

}  // namespace lockstep
