#pragma once

#include <span>
#include <vector>

#include "formats/json/json_index.h"
#include "formats/json/json_value_reader.h"

namespace lockstep {

// Decodes a tile of JSON records in any field order and spacing, without a branch on which field comes next. It sorts
// the members of all the objects of one ROW into a list for each field, and then reads one list at a time.
// Not thread-safe.
class JsonIndexReader {
 public:
  // `reader` outlives it, and reads the unusual values.
  JsonIndexReader(JsonValueReader& reader, bool fails_on_missing_field);

  // Decodes the records with the indexes `rows`, which belong to one tile, and leaves in `rows` those that it declines.
  void Decode(std::span<const Record> records, std::vector<uint32_t>& rows);

 private:
  // A value, by the delimiter before it; or a container, by its opening bracket.
  struct Item {
    const char* record;
    uint32_t delimiter;
    uint32_t row;
  };

  // Appending does not check the capacity.
  struct ItemList {
    void Reset(size_t capacity) {
      if (storage.size() < capacity) storage.resize(capacity * 2);
      end = storage.data();
    }
    std::span<Item> GetItems() { return {storage.data(), end}; }

    std::vector<Item> storage;
    Item* end = nullptr;
  };

  struct Node {
    JsonField* field = nullptr;
    std::vector<Node> children;  // As in the field.
    ItemList values;
  };

  Node CreateNode(JsonField& field);
  void ReadValues(Node& node);
  void ReadScalars(JsonField& field, std::span<const Item> values);
  void ReadRows(Node& node, std::span<const Item> objects);
  template <bool HasSpacing>
  size_t SortMembers(const JsonField& field, std::span<const Item> objects);
  size_t SortOtherMembers(const JsonField& field, std::span<const Item> objects, std::span<const uint64_t> members);
  void ReadCollections(Node& node, std::span<const Item> containers);
  void SetMissingToNull(Node& node, std::span<const Item> parents);
  void SkipUndeclaredValues();
  void ReadUnusualValue(JsonField* field, const Item& value);
  void DeclineRow(uint32_t row) { declined_rows_ |= MakeRowBit(row); }
  static uint64_t MakeRowBit(uint32_t row) { return uint64_t{1} << row % RecordTile::kCapacity; }

  JsonValueReader& reader_;
  const bool fails_on_missing_field_;
  bool has_escaped_name_ = false;  // A declared name cannot be compared with the text of a record.
  Node root_;
  JsonIndex index_;
  // For the objects of one ROW: the colon of each field, or 0, by field and then by object, after one unused row.
  std::vector<uint32_t> colons_;
  std::vector<uint64_t> other_members_;  // The object's index in the high half, and the colon in the low half.
  ItemList undeclared_values_;
  uint64_t declined_rows_ = 0;
};

}  // namespace lockstep
