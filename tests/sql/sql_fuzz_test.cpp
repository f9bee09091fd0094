#include <gtest/gtest.h>

#include <algorithm>
#include <cstdlib>
#include <random>

#include "sql/compile_job.h"
#include "sql/error_report.h"
#include "sql/parser/lexer.h"
#include "sql/test_job.h"

// Mutates the recorded jobs. Each mutant must give a well-formed plan or a PlanError with a location.
// `make fuzz-sql` runs it for longer, under AddressSanitizer.
namespace lockstep {
namespace {

uint64_t GetEnvironmentNumber(const char* name, uint64_t default_value) {
  const char* text = std::getenv(name);
  return text == nullptr ? default_value : std::stoull(text);
}

class Mutator {
 public:
  explicit Mutator(const std::vector<std::string>& jobs) {
    for (const std::string& job : jobs) {
      if (job.size() < kMaxJobSize) corpus_.push_back(SplitIntoTokens(job));
    }
  }

  std::string CreateMutant(uint64_t seed) {
    random_.seed(seed);
    std::vector<Token> tokens = Choose(corpus_);
    for (size_t count = 1 + DrawIndex(2) * DrawIndex(4); count > 0; --count) MutateTokens(tokens);
    std::string sql;
    for (const Token& token : tokens) sql.append(token.source).append(token.text == ";" ? "\n" : " ");
    if (DrawIndex(20) == 0) sql[DrawIndex(sql.size())] = static_cast<char>(DrawIndex(256));
    if (DrawIndex(50) == 0) sql.resize(DrawIndex(sql.size()));
    return sql;
  }

 private:
  static constexpr size_t kMaxJobSize = 8000;

  size_t DrawIndex(size_t size) { return random_() % size; }

  template <typename T>
  const T& Choose(const std::vector<T>& elements) {
    return elements[DrawIndex(elements.size())];
  }

  // Returns a random token of `tokens` that follows `predecessor`, and so probably fits after it.
  size_t FindSuccessor(const std::vector<Token>& tokens, const Token& predecessor) {
    size_t index = 0;
    for (int attempt = 0; attempt < 300; ++attempt) {
      index = 1 + DrawIndex(tokens.size() - 1);
      if (tokens[index - 1].text == predecessor.text) break;
    }
    return index;
  }

  // The end of the balanced tokens from `begin` up to a comma, a semicolon or a closing parenthesis.
  static size_t FindElementEnd(const std::vector<Token>& tokens, size_t begin) {
    for (int depth = 0; begin + 1 < tokens.size(); ++begin) {
      const std::string_view text = tokens[begin].source;
      if (depth == 0 && (text == "," || text == ")" || text == ";")) break;
      depth += (text == "(") - (text == ")");
    }
    return begin;
  }

  void MutateTokens(std::vector<Token>& tokens) {
    static const std::vector<std::string_view> kEdgeValues = {"NULL",
                                                              "0",
                                                              "-1",
                                                              "2147483647",
                                                              "-9223372036854775808",
                                                              "1e308",
                                                              "0.00000000000000000000000000000000000001",
                                                              "''",
                                                              "'999999999'",
                                                              "*",
                                                              "TRUE",
                                                              "ROW(NULL)",
                                                              "ARRAY[NULL]",
                                                              "x'00'",
                                                              "INTERVAL '999999' DAY",
                                                              "window_time",
                                                              "DATE '9999-12-31'",
                                                              "COUNT(*)",
                                                              "NOT",
                                                              "DISTINCT",
                                                              "CAST(NULL AS TIMESTAMP(3))"};
    const size_t index = 1 + DrawIndex(tokens.size() - 1);
    const std::vector<Token> donor = DrawIndex(2) == 0 ? tokens : Choose(corpus_);
    const size_t donor_index = FindSuccessor(donor, tokens[index - 1]);
    switch (DrawIndex(6)) {
      case 0:
        tokens[index].source = Choose(kEdgeValues);
        break;
      case 1:
        tokens[index].source = "";
        break;
      case 2:
      case 3:
        tokens[index] = donor[donor_index];
        break;
      default:
        tokens.erase(tokens.begin() + index, tokens.begin() + FindElementEnd(tokens, index));
        tokens.insert(tokens.begin() + index, donor.begin() + donor_index,
                      donor.begin() + FindElementEnd(donor, donor_index));
    }
  }

  std::vector<std::vector<Token>> corpus_;
  std::mt19937_64 random_;
};

// Returns whether the job is accepted.
bool CheckJob(const std::string& sql) {
  try {
    for (const Query& query : CompileJob(sql, {.verifies_passes = true}).queries) {
      EXPECT_TRUE(query.root->schema == query.sink->physical_columns || !query.sink->metadata_columns.empty());
    }
    return true;
  } catch (const PlanError& error) {
    EXPECT_GT(error.location().line, 0) << error.what();
    FormatPlanError(error, "job.sql", sql);
  } catch (const std::exception& error) {
    ADD_FAILURE() << error.what();
  }
  return false;
}

TEST(SqlFuzz, MutantsArePlannedOrRefused) {
  const uint64_t first_seed = GetEnvironmentNumber("LOCKSTEP_FUZZ_SEED", 0);
  const uint64_t iteration_count = GetEnvironmentNumber("LOCKSTEP_FUZZ_ITERATIONS", 10'000);
  const std::vector<std::string> jobs = LoadJobCorpus();
  for (const std::string& job : jobs) CheckJob(job);
  Mutator mutator(jobs);
  uint64_t accepted_count = 0;
  for (uint64_t seed = first_seed; seed < first_seed + iteration_count; ++seed) {
    const std::string sql = mutator.CreateMutant(seed);
    accepted_count += CheckJob(sql);
    ASSERT_FALSE(HasFailure()) << "seed " << seed << ":\n" << sql;
  }
  fmt::print("{} of {} mutants were accepted\n", accepted_count, iteration_count);
  EXPECT_GE(accepted_count, iteration_count / 10);
}

}  // namespace
}  // namespace lockstep
