#include "expression/java_regex.h"

#define PCRE2_CODE_UNIT_WIDTH 8
#include <pcre2.h>
#include <unicode/uchar.h>

#include "common/error.h"
#include "expression/utf8.h"

namespace lockstep {
namespace {

constexpr int kMaxGroupCount = 255;
constexpr uint32_t kMaxBacktrackingSteps = 100'000'000;
constexpr size_t kInitialStackSize = 32 << 10;
constexpr size_t kMaxStackSize = 64 << 20;

template <typename T>
using Pcre2Pointer = std::unique_ptr<T, void (*)(T*)>;

// Returns 0, which lets the match continue, if only nonspacing marks separate the position from a preceding letter or
// digit. Java reads UTF-16 units there, so a supplementary character is neither. `data` is a JavaRegex::MarkRun.
int TestFollowsBaseCharacter(pcre2_callout_block* block, void* data) {
  auto& last_run = *static_cast<JavaRegex::MarkRun*>(data);
  const size_t position = block->current_position;
  if (position < last_run.begin || position > last_run.end) {
    const std::string_view text(reinterpret_cast<const char*>(block->subject), block->subject_length);
    const auto is_mark = [](std::string_view character) {
      return !character.empty() && !IsSupplementaryLeadByte(character.front()) &&
             u_charType(DecodeCodePoint(character)) == U_NON_SPACING_MARK;
    };
    std::string_view before = text.substr(0, position);
    std::string_view after = text.substr(position);
    while (is_mark(GetSuffix(before, 1))) before.remove_suffix(GetSuffix(before, 1).size());
    while (is_mark(GetPrefix(after, 1))) ConsumeCodePoint(after);
    const std::string_view base = GetSuffix(before, 1);
    last_run = {before.size(), text.size() - after.size(),
                !base.empty() && !IsSupplementaryLeadByte(base.front()) && u_isalnum(DecodeCodePoint(base)) != 0};
  }
  return last_run.has_base ? 0 : 1;
}

// The memory that one thread needs for a search.
struct SearchState {
  SearchState() {
    pcre2_set_match_limit(context.get(), kMaxBacktrackingSteps);
    pcre2_jit_stack_assign(context.get(), nullptr, stack.get());
  }

  Pcre2Pointer<pcre2_match_data> data{pcre2_match_data_create(kMaxGroupCount + 1, nullptr), pcre2_match_data_free};
  Pcre2Pointer<pcre2_match_context> context{pcre2_match_context_create(nullptr), pcre2_match_context_free};
  Pcre2Pointer<pcre2_jit_stack> stack{pcre2_jit_stack_create(kInitialStackSize, kMaxStackSize, nullptr),
                                      pcre2_jit_stack_free};
};

std::string DescribeError(int error_code) {
  PCRE2_UCHAR message[256] = {};
  pcre2_get_error_message(error_code, message, sizeof(message));
  return reinterpret_cast<const char*>(message);
}

}  // namespace

JavaRegex::JavaRegex(std::string_view pattern) : pattern_(pattern) {
  const std::string translation = TranslateJavaRegex(pattern);
  int error_code = 0;
  PCRE2_SIZE error_offset = 0;
  code_.reset(pcre2_compile(reinterpret_cast<PCRE2_SPTR>(translation.data()), translation.size(),
                            PCRE2_UTF | PCRE2_MATCH_INVALID_UTF, &error_code, &error_offset, nullptr),
              pcre2_code_free);
  if (!code_) throw PlanError("invalid regular expression '{}': {}", pattern, DescribeError(error_code));
  pcre2_pattern_info(code_.get(), PCRE2_INFO_CAPTURECOUNT, &group_count_);
  if (group_count_ > kMaxGroupCount) {
    throw PlanError("the regular expression '{}' has more than {} groups", pattern, kMaxGroupCount);
  }
  pcre2_jit_compile(code_.get(), PCRE2_JIT_COMPLETE);  // If this fails, pcre2_match interprets the pattern.
}

bool JavaRegex::MatchesWhole(std::string_view text) const {
  Matcher matcher(*this, text);
  matcher.match_options_ = PCRE2_ANCHORED | PCRE2_ENDANCHORED;
  return matcher.Find();
}

bool JavaRegex::MayMatchWithPrefix(std::string_view prefix) const {
  const SearchState state;
  MarkRun mark_run;
  pcre2_set_callout(state.context.get(), TestFollowsBaseCharacter, &mark_run);
  return pcre2_match(code_.get(), reinterpret_cast<PCRE2_SPTR>(prefix.data()), prefix.size(), 0,
                     PCRE2_ANCHORED | PCRE2_PARTIAL_HARD, state.data.get(), state.context.get()) != PCRE2_ERROR_NOMATCH;
}

bool JavaRegex::Matcher::Find() {
  thread_local const SearchState state;
  if (next_offset_ > text_.size()) return false;
  pcre2_set_callout(state.context.get(), TestFollowsBaseCharacter, &mark_run_);
  const int status = pcre2_match(regex_.code_.get(), reinterpret_cast<PCRE2_SPTR>(text_.data()), text_.size(),
                                 next_offset_, match_options_, state.data.get(), state.context.get());
  if (status == PCRE2_ERROR_NOMATCH) return false;
  if (status < 0) {
    throw JobError("the regular expression '{}' failed on a text of {} bytes: {}", regex_.pattern_, text_.size(),
                   DescribeError(status));
  }
  offsets_ = pcre2_get_ovector_pointer(state.data.get());
  next_offset_ = offsets_[1];
  if (offsets_[0] == offsets_[1]) next_offset_ += std::max<size_t>(GetPrefix(text_.substr(next_offset_), 1).size(), 1);
  return true;
}

std::optional<std::string_view> JavaRegex::Matcher::GetGroup(int64_t index) const {
  if (offsets_[2 * index] == PCRE2_UNSET) return std::nullopt;
  return text_.substr(offsets_[2 * index], offsets_[2 * index + 1] - offsets_[2 * index]);
}

}  // namespace lockstep
