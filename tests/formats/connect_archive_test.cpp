#include <random>

#include "formats/source_fixture.h"

namespace lockstep {
namespace {

class ConnectArchiveTest : public SourceTest {
 protected:
  void CreateArchiveTable(const std::string& options = "") {
    CreateTable("id BIGINT",
                "'connector' = 'filesystem', 'path' = 'input', 'format' = 'json', "
                "'scan.archive.layout' = 'kafka-connect', 'scan.order.timestamp-column' = 'id'" +
                    options);
  }

  // Gives each record to one or two of `writer_count` open files. Returns the records.
  std::vector<std::string> WriteArchive(uint32_t seed, uint32_t writer_count) {
    std::filesystem::remove_all(directory_ / "input");
    std::mt19937 random(seed);
    std::vector<std::string> rows;
    std::vector<std::string> open_names(writer_count);
    std::map<std::string, std::string> files;
    for (int offset = 0; offset < 120; ++offset) {
      rows.push_back(fmt::format(R"({{"id":{}}})", offset));
      for (const size_t writer : std::set{random() % writer_count, random() % writer_count}) {
        if (open_names[writer].empty() || random() % 25 == 0)
          open_names[writer] = fmt::format("{}/bids+0+{}.json", writer, offset);
        files[open_names[writer]] += rows.back() + '\n';
      }
    }
    for (const auto& [name, content] : files) WriteInput(name, content);
    return rows;
  }
};

TEST_F(ConnectArchiveTest, ResumesAfterEveryRecordOfConsecutiveOrInterleavedFiles) {
  for (uint32_t seed = 0; seed < 8; ++seed) {
    SCOPED_TRACE(seed);
    const uint32_t writer_count = seed % 4 + 1;
    CreateArchiveTable(writer_count == 1 ? "" : ", 'scan.archive.offset-column' = 'id'");
    ExpectResumableRows(WriteArchive(seed, writer_count), 70);
  }
}

TEST_F(ConnectArchiveTest, DetectsARemovedRecordAndARemovedFile) {
  CreateArchiveTable();
  WriteInput("bids+0+5.json", "{\"id\":5}\n{\"id\":6}\n{\"id\":7}\n");
  WriteInput("bids+0+8.json", "{\"id\":8}\n");
  const std::vector<PartitionInfo> partitions = source_->ListPartitions({});
  ASSERT_EQ(ReadRows().size(), 4);
  const ReadPosition position = positions_[1];
  WriteInput("bids+0+5.json", "{\"id\":5}\n{\"id\":7}\n");
  EXPECT_ERROR(ReadRows(position), JobError, "the file was changed");
  std::filesystem::remove(directory_ / "input/bids+0+5.json");
  EXPECT_ERROR(source_->ListPartitions(partitions), JobError, "has disappeared");
}

}  // namespace
}  // namespace lockstep
