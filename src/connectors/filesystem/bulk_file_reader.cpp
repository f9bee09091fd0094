#include "connectors/filesystem/bulk_file_reader.h"

#include <atomic>
#include <deque>

#include "connectors/filesystem/decompressor_cache.h"
#include "connectors/filesystem/file_content.h"
#include "connectors/filesystem/file_resume_token.h"
#include "connectors/filesystem/spilled_batch.h"
#include "formats/bulk_format.h"

namespace lockstep {
namespace {

constexpr size_t kMinReadSize = 4 << 10;

// The memory of one open BulkReader. That is several MiB, and a table can have thousands of files, so all readers of
// the process together get as much as its decompressors.
class ReaderMemory {
 public:
  ReaderMemory() = default;
  ReaderMemory(const ReaderMemory&) = delete;
  ReaderMemory& operator=(const ReaderMemory&) = delete;
  ~ReaderMemory() { total_byte_size -= reservation_.size(); }

  void SetByteSize(size_t byte_size) {
    total_byte_size += byte_size - reservation_.size();
    reservation_.Resize(byte_size);
  }

  // A single reader may exceed the limit.
  bool ExceedsLimit() const {
    return total_byte_size > std::max(DecompressorCache::GetProcessCache().GetMaxByteSize(), reservation_.size());
  }

 private:
  static inline std::atomic<size_t> total_byte_size = 0;

  MemoryReservation reservation_{GetProcessBufferManager(), MemoryUse::kInput};
};

class BulkFileReader final : public PartitionReader {
 public:
  BulkFileReader(std::string table_name, int partition_index, InputFile file, const BulkFormat& format,
                 std::vector<int> used_columns, const ReadPosition& position)
      : table_name_(std::move(table_name)),
        partition_index_(partition_index),
        file_(std::make_shared<InputFile>(std::move(file))),
        format_(format),
        used_columns_(std::move(used_columns)),
        next_offset_(position.offset),
        token_(FileResumeToken::Parse(position.resume_token)) {
    std::erase_if(used_columns_, [&](int index) { return index >= std::ssize(format_.schema()); });
    for (const int index : used_columns_) columns_.push_back(format_.schema()[index]);
  }

  ReadResult Read(size_t max_bytes) override try {
    if (!reader_ && spilled_batches_.empty() && next_offset_ != row_count_) OpenFile();
    if (next_offset_ == row_count_) return {ReadStatus::kFinished, nullptr, 0, 0};
    std::unique_ptr<FileChunk> chunk =
        CreateChunk(reader_ ? ReadBatch(std::max(max_bytes, kMinReadSize)) : TakeSpilledBatch());
    if (next_offset_ == row_count_) CloseFile();
    const int64_t unread_row_count = std::max<int64_t>(row_count_ - next_offset_, 0);
    const auto unread_byte_count =
        static_cast<int64_t>(Int128{file_->size} * unread_row_count / (next_offset_ + unread_row_count));
    return {ReadStatus::kData, std::move(chunk), unread_byte_count, unread_row_count};
  } catch (const JobError& error) {
    throw MakeFileError(table_name_, partition_index_, next_offset_, *file_, error);
  }

 private:
  void OpenFile() {
    const std::optional<InputFileStatus> status = ReadFileStatus(file_->path);
    if (!status) throw JobError("the file does not exist");
    const auto read_bytes = [content = std::shared_ptr(OpenPlainContent(file_->path))](uint64_t position,
                                                                                       std::span<char> output) {
      if (content->Read(position, output) < output.size()) ThrowChangedFile();
    };
    std::unique_ptr<BulkReader> reader =
        format_.OpenReader({static_cast<uint64_t>(status->size), read_bytes}, columns_);
    PrefixChecksum footer{.change_time_ns = status->change_time_ns};
    footer.AddBytes(reader->SerializeFooter());
    if (next_offset_ > 0 && token_.prefix && token_.prefix->crc != footer.crc) ThrowChangedFile();
    token_.prefix = footer;
    row_count_ = reader->GetRowCount();
    reader->SkipRows(next_offset_);
    reader_ = std::move(reader);
  }

  void CloseFile() {
    reader_.reset();
    memory_.SetByteSize(0);
  }

  Batch ReadBatch(size_t max_bytes) {
    Batch rows = reader_->ReadRows(max_bytes);
    if (rows.row_count == 0) throw JobError("the file ends, but its footer says that it has {} rows", row_count_);
    memory_.SetByteSize(reader_->GetByteSize());
    if (memory_.ExceedsLimit()) {
      while (!reader_->IsAtRowGroupEnd()) spilled_batches_.push_back(SpillBatch(reader_->ReadRows(max_bytes)));
      CloseFile();
    }
    return rows;
  }

  Batch TakeSpilledBatch() {
    Batch rows = LoadSpilledBatch(spilled_batches_.front(), columns_);
    spilled_batches_.pop_front();
    return rows;
  }

  std::unique_ptr<FileChunk> CreateChunk(const Batch& rows) {
    static constexpr char kPadding[Record::kPadding] = {};
    auto chunk = std::make_unique<FileChunk>();
    chunk->partition_index = partition_index_;
    chunk->file = file_;
    chunk->resume_token = token_.Serialize();
    chunk->bulk_rows = {rows.row_count, std::vector<ColumnPtr>(format_.schema().size())};
    for (size_t index = 0; index < used_columns_.size(); ++index)
      chunk->bulk_rows.columns[used_columns_[index]] = rows.columns[index];
    chunk->first_bulk_offset = next_offset_;
    chunk->records.resize(rows.row_count);
    for (Record& record : chunk->records) record = {{kPadding, kPadding}, next_offset_++};
    chunk->next_offset = next_offset_;
    return chunk;
  }

  const std::string table_name_;
  const int partition_index_;
  const std::shared_ptr<const InputFile> file_;
  const BulkFormat& format_;
  std::vector<int> used_columns_;
  Schema columns_;  // One for each of those.
  int64_t next_offset_;
  FileResumeToken token_;  // Its prefix stands for the footer.
  std::unique_ptr<BulkReader> reader_;
  ReaderMemory memory_;
  std::deque<PagePtr> spilled_batches_;  // The rest of a row group. It is empty while there is a reader.
  int64_t row_count_ = -1;
};

}  // namespace

std::unique_ptr<PartitionReader> CreateBulkFileReader(std::string table_name, int partition_index, InputFile file,
                                                      const BulkFormat& format, std::vector<int> used_columns,
                                                      const ReadPosition& position) {
  return std::make_unique<BulkFileReader>(std::move(table_name), partition_index, std::move(file), format,
                                          std::move(used_columns), position);
}

}  // namespace lockstep
