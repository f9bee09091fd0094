#include "connectors/filesystem/spilled_batch.h"

namespace lockstep {
namespace {

size_t ComputeElementBytes(const Column& column) {
  return VisitStorage(column.storage(), [&]<typename Element> { return column.size() * sizeof(Element); });
}

}  // namespace

PagePtr SpillBatch(const Batch& rows) {
  std::string bytes;
  bytes.reserve(rows.ComputeByteSize());
  ByteWriter writer(bytes);
  writer.WriteVarint(rows.row_count);
  for (const ColumnPtr& column : rows.columns) {
    const auto* nulls = reinterpret_cast<const char*>(column->nulls());
    writer.WriteString(nulls != nullptr ? std::string_view(nulls, rows.row_count) : "");
    if (column->storage() == Storage::kString) {
      for (const StringRef& text : std::span(column->data<StringRef>(), rows.row_count))
        writer.WriteString(text.view());
    } else {
      bytes.append(column->data<char>(), ComputeElementBytes(*column));
    }
  }
  return GetProcessPageAllocator()->CreateSpilledPage(bytes);
}

Batch LoadSpilledBatch(const PagePtr& page, const Schema& columns) {
  std::string bytes(page->size(), '\0');
  page->ReadPart(0, bytes);
  ByteReader reader(bytes);
  Batch rows{.row_count = reader.ReadVarint()};
  for (const Field& field : columns) {
    auto column = std::make_shared<Column>(field.type, rows.row_count);
    if (const std::string_view nulls = reader.ReadString(); !nulls.empty())
      std::ranges::copy(nulls, column->GetMutableNulls());
    if (column->storage() == Storage::kString) {
      for (size_t row = 0; row < rows.row_count; ++row) column->SetString(row, reader.ReadString());
    } else {
      std::ranges::copy(reader.ReadBytes(ComputeElementBytes(*column)), column->mutable_data<char>());
    }
    rows.columns.push_back(std::move(column));
  }
  return rows;
}

}  // namespace lockstep
