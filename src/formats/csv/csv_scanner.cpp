#include "formats/csv/csv_scanner.h"

#include <algorithm>

namespace lockstep {
namespace {

bool IsAtRecordEnd(std::string_view input) { return input.empty() || input.front() == '\n' || input.front() == '\r'; }

char TakeCharacter(std::string_view& input) {
  const char character = input.front();
  input.remove_prefix(1);
  return character;
}

// Appends `character`, or the escape that it starts. Returns false if the input ends within the escape.
bool AppendUnescaped(const CsvOptions& options, char character, std::string_view& input, std::string& text) {
  if (character == options.escape) {
    if (input.empty()) return false;
    character = TakeCharacter(input);
    if (const size_t index = std::string_view("0nrt").find(character); index != std::string_view::npos) {
      character = "\0\n\r\t"[index];
    }
  }
  text.push_back(character);
  return true;
}

CsvFieldEnd ConsumeQuotedField(const CsvOptions& options, std::string_view& input, std::string& text) {
  while (true) {
    if (input.empty()) return CsvFieldEnd::kUnclosedQuote;
    const char character = TakeCharacter(input);
    if (character != options.quote) {
      if (!AppendUnescaped(options, character, input, text)) return CsvFieldEnd::kUnclosedQuote;
    } else if (input.starts_with(character)) {
      text.push_back(TakeCharacter(input));
    } else {
      break;
    }
  }
  while (!IsAtRecordEnd(input)) {
    if (input.front() != options.delimiter && static_cast<uint8_t>(input.front()) > ' ') {
      return CsvFieldEnd::kTextAfterQuote;
    }
    if (TakeCharacter(input) == options.delimiter) return CsvFieldEnd::kDelimiter;
  }
  return CsvFieldEnd::kRecordEnd;
}

}  // namespace

CsvFieldEnd ConsumeCsvField(const CsvOptions& options, std::string_view& input, std::string& text) {
  text.clear();
  if (!input.empty() && input.front() == options.quote) {
    input.remove_prefix(1);
    return ConsumeQuotedField(options, input, text);
  }
  while (!IsAtRecordEnd(input)) {
    const char character = TakeCharacter(input);
    if (character == options.delimiter) return CsvFieldEnd::kDelimiter;
    if (!AppendUnescaped(options, character, input, text)) return CsvFieldEnd::kUnclosedQuote;
  }
  return CsvFieldEnd::kRecordEnd;
}

void SkipCsvComments(const CsvOptions& options, std::string_view& input) {
  while (options.allows_comments) {
    input.remove_prefix(std::min(input.find_first_not_of(" \r\n"), input.size()));
    if (!input.starts_with('#')) return;
    input.remove_prefix(std::min(input.find_first_of("\r\n"), input.size()));
  }
}

}  // namespace lockstep
