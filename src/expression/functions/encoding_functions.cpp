#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <openssl/evp.h>
#include <unicode/utf16.h>

#include <charconv>

#include "expression/function_registry.h"
#include "expression/utf8.h"

// Hashes, and the hexadecimal, Base64 and URL encodings.
namespace lockstep {
namespace {

using enum TypeFamily;

constexpr const char* kLowerHexDigits = "0123456789abcdef";
constexpr const char* kUpperHexDigits = "0123456789ABCDEF";

void AppendHexadecimal(std::string_view bytes, const char* digits, std::string& output) {
  for (const uint8_t byte : bytes) (output += digits[byte >> 4]) += digits[byte & 15];
}

ExpressionPtr ResolveDigest(FunctionCall& call) {
  call.RequireArguments({kString});
  const std::shared_ptr<EVP_MD> algorithm(EVP_MD_fetch(nullptr, call.name.c_str(), nullptr), EVP_MD_free);
  if (!algorithm) throw PlanError("the installed OpenSSL does not provide {}", call.name);
  return call.Bind(TypeKind::kString, [algorithm](std::string_view bytes, std::string& output) {
    unsigned char digest[EVP_MAX_MD_SIZE];
    unsigned size = 0;
    const int status = EVP_Digest(bytes.data(), bytes.size(), digest, &size, algorithm.get(), nullptr);
    LOCKSTEP_CHECK(status == 1, "EVP_Digest returned {}", status);
    AppendHexadecimal({reinterpret_cast<const char*>(digest), size}, kLowerHexDigits, output);
  });
}

ExpressionPtr ResolveSha2(FunctionCall& call) {
  call.RequireArguments({kString, kInt});
  const int64_t bit_count = call.FindConstant(1) != nullptr ? call.FindConstant(1)->Get<int64_t>() : 0;
  if (bit_count != 224 && bit_count != 256 && bit_count != 384 && bit_count != 512) {
    throw PlanError("the length of SHA2 must be the constant 224, 256, 384 or 512");
  }
  return call.Resolve(fmt::format("SHA{}", bit_count), {call.arguments[0]});
}

// Math.abs(String.hashCode()).
int64_t ComputeJavaHashCode(std::string_view text) {
  uint32_t hash = 0;
  while (!text.empty()) {
    const int32_t code_point = DecodeCodePoint(ConsumeCodePoint(text));
    hash =
        U_IS_BMP(code_point) ? hash * 31 + code_point : (hash * 31 + U16_LEAD(code_point)) * 31 + U16_TRAIL(code_point);
  }
  return static_cast<int32_t>(static_cast<int32_t>(hash) < 0 ? -hash : hash);
}

ExpressionPtr ResolveHex(FunctionCall& call) {
  call.RequireCount(1, 1);
  if (call.GetType(0).IsInteger()) {
    return call.Bind(TypeKind::kString, [](int64_t value, std::string& output) {
      fmt::format_to(std::back_inserter(output), "{:X}", static_cast<uint64_t>(value));
    });
  }
  call.RequireFamily(0, kString);
  return call.Bind(TypeKind::kString, [](std::string_view text, std::string& output) {
    AppendHexadecimal(text, kUpperHexDigits, output);
  });
}

void AppendBinary(int64_t value, std::string& output) {
  fmt::format_to(std::back_inserter(output), "{:b}", static_cast<uint64_t>(value));
}

void EncodeBase64(std::string_view bytes, std::string& output) {
  absl::Base64Escape({bytes.data(), bytes.size()}, &output);
}

void DecodeBase64(std::string_view text, std::string& output) {
  // Unlike Abseil, Java accepts neither whitespace nor '.' as padding.
  const bool has_foreign_byte = text.find_first_of(" \t\n\v\f\r.") != std::string_view::npos;
  std::string bytes;
  if (has_foreign_byte || !absl::Base64Unescape({text.data(), text.size()}, &bytes)) {
    throw JobError("FROM_BASE64 cannot decode '{}'", GetPrefix(text, 200));
  }
  AppendValidUtf8(bytes, output);
  if (output != bytes)
    throw JobError("FROM_BASE64 of '{}' is not UTF-8 text, which is not supported", GetPrefix(text, 200));
}

void EncodeUrl(std::string_view text, std::string& output) {
  for (const char& byte : text) {
    if (absl::ascii_isalnum(byte) || std::string_view(" .-*_").find(byte) != std::string_view::npos) {
      output += byte == ' ' ? '+' : byte;
    } else {
      AppendHexadecimal({&byte, 1}, kUpperHexDigits, output += '%');
    }
  }
}

// Java reads the two characters after '%' with Integer.parseInt, which accepts a sign.
bool DecodeUrl(std::string_view text, std::string& output) {
  while (!text.empty()) {
    std::string bytes;
    for (; text.starts_with('%'); text.remove_prefix(3)) {
      int byte = -1;
      if (text.size() < 3 ||
          std::from_chars(text.begin() + (text[1] == '+' ? 2 : 1), text.begin() + 3, byte, 16).ptr !=
              text.begin() + 3 ||
          byte < 0) {
        return false;
      }
      bytes += static_cast<char>(byte);
    }
    AppendValidUtf8(bytes, output);
    for (; !text.empty() && text[0] != '%'; text.remove_prefix(1)) output += text[0] == '+' ? ' ' : text[0];
  }
  return true;
}

}  // namespace

void RegisterEncodingFunctions(FunctionRegistry& registry) {
  for (const char* name : {"MD5", "SHA1", "SHA224", "SHA256", "SHA384", "SHA512"}) registry[name] = ResolveDigest;
  registry["SHA2"] = ResolveSha2;
  registry["HASH_CODE"] = CreateResolver({kString}, TypeKind::kInt, ComputeJavaHashCode);
  registry["HEX"] = ResolveHex;
  registry["BIN"] = CreateResolver({kInteger}, TypeKind::kString, AppendBinary);
  registry["TO_BASE64"] = CreateResolver({kStringOrBytes}, TypeKind::kString, EncodeBase64);
  registry["FROM_BASE64"] = CreateResolver({kString}, TypeKind::kString, DecodeBase64, kCanFail);
  registry["URL_ENCODE"] = CreateResolver({kString}, TypeKind::kString, EncodeUrl);
  registry["URL_DECODE"] = CreateResolver({kString}, TypeKind::kString, DecodeUrl);
}

}  // namespace lockstep
