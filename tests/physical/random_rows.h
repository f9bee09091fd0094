#pragma once

#include <random>
#include <string>
#include <vector>

#include "common/buffer_manager.h"
#include "plan/logical_plan.h"

namespace lockstep {

class RandomSource {
 public:
  explicit RandomSource(uint64_t seed) : engine_(seed) {}

  // From 0 up to `limit`, exclusive.
  int64_t DrawInteger(int64_t limit) { return static_cast<int64_t>(engine_() % limit); }
  bool DrawBoolean(int64_t inverse_probability = 2) { return DrawInteger(inverse_probability) == 0; }

  template <typename T>
  T DrawElement(const std::vector<T>& elements) {
    return elements[DrawInteger(std::ssize(elements))];
  }

 private:
  std::mt19937_64 engine_;
};

// The columns of the test table. Those before kId can be keys and sort columns.
enum TestColumn {
  kInteger,
  kText,
  kNumber,
  kDecimal,
  kArray,
  kFlag,
  kId,
  kTime,
  kWindowStart,
  kWindowEnd,
  kColumnCount
};

struct TestRow {
  size_t input_index = 0;
  Row values;
  int64_t watermark = 0;
};

// A scan of the test table, whose rows carry a window of CreateTestWindow.
LogicalNodePtr CreateTestScan();
AttachedWindow CreateTestWindow();

// Zero to two distinct columns.
std::vector<int> DrawKeyColumns(RandomSource& random);

JoinCondition DrawJoinCondition(const std::vector<JoinType>& types, RandomSource& random);

// Returns rows by ascending watermark, with NULLs, NaN, signed zeros, ties and late rows.
std::vector<TestRow> GenerateRows(size_t input_count, RandomSource& random);

TestRow DrawRow(RandomSource& random);

// Its capacity is unlimited, small, or too small for any page.
std::shared_ptr<PageAllocator> DrawPageAllocator(RandomSource& random);
std::shared_ptr<PageAllocator> CreatePageAllocator(size_t capacity);

std::string FormatRow(const Row& row);

}  // namespace lockstep
