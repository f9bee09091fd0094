#pragma once

#include "connectors/filesystem/file_listing.h"
#include "connectors/filesystem/file_partitioning.h"
#include "connectors/filesystem/file_reader.h"

namespace lockstep {

// Finds, reads and decodes the files of a table, whichever partitions a source makes of them. Thread-safe.
//
// The columns of PARTITIONED BY are not in the files, so the format and the decoders see them as metadata columns. The
// methods take the column indexes of the declared table.
class FileTable : public std::enable_shared_from_this<FileTable> {
 public:
  explicit FileTable(const ConnectorContext& context);

  const std::string& name() const { return decoded_table_->name; }
  const FileListing& listing() const { return listing_; }
  const std::shared_ptr<const Format>& format() const { return format_; }
  bool is_csv() const { return is_csv_; }
  int64_t CountUsedPayloadColumns() const;

  // Its chunks have the columns that the job uses, and `added_fields`.
  std::unique_ptr<PartitionReader> CreateReader(int partition_index, InputFile file, const RecordNumbering& numbering,
                                                const ReadPosition& position,
                                                const std::vector<FieldPath>& added_fields) const;

  // As Source::CreateDecoder.
  std::unique_ptr<ChunkDecoder> CreateDecoder(const std::vector<FieldPath>& fields, DecodeOptions options) const;
  // These two validate no other column than `field`. The second applies no skips and throws no errors.
  std::unique_ptr<ChunkDecoder> CreateFieldDecoder(const FieldPath& field) const;
  std::unique_ptr<Decoder> CreatePayloadDecoder(const FieldPath& field) const;

  // Returns the column of the files that the option `key` names. Throws PlanError unless it has one of `types`.
  FieldPath ReadFieldOption(OptionReader& options, const std::string& key, const std::vector<TypeKind>& types,
                            std::string_view type_names) const;

  // Both throw JobError if the file's path has no valid value for a partition column.
  Value GetMetadata(const InputFile& file, const MetadataColumn& column) const;
  void CheckPartitionValues(const std::string& file_name) const;

 private:
  std::vector<FieldPath> ConvertFields(std::vector<FieldPath> fields) const;

  FileListing listing_;
  FilePartitioning partitioning_;
  std::vector<int> decoded_indexes_;  // By index in the declared stored row.
  TablePtr decoded_table_;
  std::vector<int> used_columns_;  // Of `decoded_table_`.
  std::shared_ptr<const Format> format_;
  bool is_csv_ = false;
};

}  // namespace lockstep
