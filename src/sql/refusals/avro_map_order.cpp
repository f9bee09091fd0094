#include "expression/map_cast_order.h"
#include "plan/connector_traits.h"
#include "plan/option_reader.h"
#include "sql/refusals/value_tracer.h"

// Flink's reader of Avro files reuses the hash table of a MAP, so earlier records decide the order of its entries.
namespace lockstep {
namespace {

struct MapTrait {
  bool has_avro_map = false;
  std::optional<SqlLocation> listing;  // Of the MAP_KEYS or MAP_VALUES on whose order the value depends.

  void Merge(const MapTrait& other) {
    has_avro_map |= other.has_avro_map;
    if (!listing) listing = other.listing;
  }
};

class AvroMapTracer final : public ValueTracer<MapTrait> {
  MapTrait DeriveScanColumn(const ScanRelation& scan, int column) override {
    return {HasMapType(scan.columns[column].type) && GetConnectorTraits(*scan.table).has_files &&
            GetFormatTraits(OptionReader(*scan.table).FindString("format").value_or("")).reuses_file_maps};
  }

  MapTrait DeriveCall(const Expression& call, const Traits& arguments) override {
    static const std::set<std::string_view> kIgnoresOrder = {"ARRAY_CONTAINS", "ARRAY_MAX", "ARRAY_MIN",
                                                             "CARDINALITY",    "IS NULL",   "IS NOT NULL"};
    MapTrait result = MergeTraits(arguments);
    if (kIgnoresOrder.contains(call.function_name)) return {};
    if (result.has_avro_map && ListsMapEntries(call)) result.listing = location();
    result.has_avro_map &= HasMapType(call.type);
    if (result.listing && (call.type.kind != TypeKind::kArray || call.function_name == "$ORDINALS"))
      RefuseListing(*result.listing);
    return result;
  }

  // UNNEST lists the entries too, with calls that were not written. Its rows are the same in any order.
  void VisitResult(const Expression& result, const MapTrait& trait) override {
    if (trait.listing && result.call_location.line != 0) RefuseListing(*trait.listing);
  }

  void AdjustOutput(int /*column*/, MapTrait& trait) override { trait.listing.reset(); }

  void RefuseListing(SqlLocation listing) {
    AddRefusal({listing,
                "in Flink, earlier records decide the order of the entries of a MAP from an Avro file; look up its "
                "keys, or apply UNNEST without ORDINALITY to the MAP itself"});
  }
};

}  // namespace

Refusals FindAvroMapOrderUses(const Relation& query) { return AvroMapTracer().FindRefusals(query); }

}  // namespace lockstep
