#pragma once

#include <string_view>

// With 'ignore-parse-errors', Flink continues to read a record after a syntax error inside a declared field. These
// functions return the number of bytes that Jackson has consumed when it reports the error.
namespace lockstep {

// `text` follows the opening quote of an invalid string.
size_t MeasureInvalidJsonString(std::string_view text);

// `text` starts where a value must, but with none. The result can exceed its size.
size_t MeasureInvalidJsonValue(std::string_view text);

// Whether `character` continues a word such as `true`.
bool IsJavaIdentifierCharacter(char character);

}  // namespace lockstep
