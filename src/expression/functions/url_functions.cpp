#include <absl/strings/ascii.h>
#include <arpa/inet.h>

#include <algorithm>
#include <array>

#include "expression/function_registry.h"
#include "expression/text_parsing.h"
#include "expression/utf8.h"
#include "types/number_text.h"

// PARSE_URL, with the syntax of java.net.URL.
namespace lockstep {
namespace {

using OptionalText = std::optional<std::string_view>;

struct Url {
  OptionalText protocol;
  OptionalText authority;
  OptionalText user_info;
  OptionalText host = "";
  OptionalText file;  // The path and the query.
  OptionalText path;
  OptionalText query;
  OptionalText fragment;
};

// Removes the first `separator` and what follows it from `text`, and returns the latter.
OptionalText SplitSuffix(std::string_view& text, char separator) {
  const size_t offset = text.find(separator);
  if (offset == std::string_view::npos) return std::nullopt;
  return std::exchange(text, text.substr(0, offset)).substr(offset + 1);
}

bool IsValidPort(std::string_view port) {
  if (port.empty()) return true;
  const bool is_negative = !ConsumeCharacter(port, '+') && ConsumeCharacter(port, '-');
  const std::optional<int64_t> magnitude = ParseUnsignedInt(port);
  return magnitude && (!is_negative || *magnitude <= 1);
}

bool IsValidHostName(std::string_view host) {
  // Besides the delimiters, Java excludes the characters whose compatibility decomposition contains one.
  constexpr std::u32string_view kExcluded = U"\"<>[\\]^`{|}\x7F⁇⁈⁉℀℁℅℆⩴﹕﹖﹟﹫＃／：？＠";
  while (!host.empty()) {
    const char32_t code_point = DecodeCodePoint(ConsumeCodePoint(host));
    if (code_point <= ' ' || kExcluded.find(code_point) != std::u32string_view::npos) return false;
  }
  return true;
}

bool ParseAuthority(std::string_view authority, Url& url) {
  url.authority = authority;
  std::string_view host = authority;
  if (const OptionalText rest = SplitSuffix(host, '@')) {
    if (rest->find('@') != std::string_view::npos) return true;  // Java leaves the host empty.
    url.user_info = std::exchange(host, *rest);
  }
  if (!host.starts_with('[')) {
    const OptionalText port = SplitSuffix(host, ':');
    url.host = host;
    return IsValidPort(port.value_or("")) && IsValidHostName(host);
  }
  std::string_view address = host.substr(1);
  OptionalText port = SplitSuffix(address, ']');
  url.host = host.substr(0, address.size() + 2);
  const OptionalText scope = SplitSuffix(address, '%');
  in6_addr bytes{};
  return port && (port->empty() || ConsumeCharacter(*port, ':')) && IsValidPort(*port) && scope != "" &&
         inet_pton(AF_INET6, std::string(address).c_str(), &bytes) == 1;
}

// Returns std::nullopt for a malformed URL, and for a protocol that Java does not know.
std::optional<Url> ParseUrl(std::string_view text) {
  static constexpr auto kProtocols = std::to_array<std::string_view>({"http", "https", "ftp", "file"});
  text = TrimJavaWhitespace(text);
  if (absl::AsciiStrToLower(std::string(text.substr(0, 4))) == "url:") text.remove_prefix(4);
  OptionalText rest = SplitSuffix(text, ':');
  if (!rest) return std::nullopt;
  const std::string name = absl::AsciiStrToLower(std::string(text));
  if (name == "jar" || name == "jmod" || name == "jrt" || name == "mailto") {
    throw JobError("PARSE_URL does not support the protocol '{}'", name);
  }
  const auto protocol = std::ranges::find(kProtocols, name);
  if (protocol == kProtocols.end()) return std::nullopt;
  Url url{.protocol = *protocol, .fragment = SplitSuffix(*rest, '#')};
  if (rest->starts_with("//") && !rest->starts_with("////")) {
    const size_t end = std::min(rest->find_first_of("/?", 2), rest->size());
    if (!ParseAuthority(rest->substr(2, end - 2), url)) return std::nullopt;
    rest->remove_prefix(end);
  }
  url.file = url.path = rest;
  url.query = SplitSuffix(*url.path, '?');
  return url;
}

OptionalText FindQueryParameter(OptionalText query, std::string_view key) {
  while (query) {
    if (query->starts_with(key) && query->substr(key.size()).starts_with('=')) {
      const std::string_view value = query->substr(key.size() + 1);
      return value.substr(0, value.find('&'));
    }
    query = SplitSuffix(*query, '&');
  }
  return std::nullopt;
}

ExpressionPtr ResolveParseUrl(FunctionCall& call) {
  static const std::map<std::string, OptionalText Url::*> kParts = {
      {"PROTOCOL", &Url::protocol}, {"AUTHORITY", &Url::authority}, {"USERINFO", &Url::user_info},
      {"HOST", &Url::host},         {"FILE", &Url::file},           {"PATH", &Url::path},
      {"QUERY", &Url::query},       {"REF", &Url::fragment}};
  call.RequireArguments({TypeFamily::kString, TypeFamily::kString, TypeFamily::kString}, 1);
  const auto part = kParts.find(call.GetConstantString(1, "part"));
  if (part == kParts.end() || (call.size() == 3 && part->first != "QUERY")) return MakeLiteral({}, {TypeKind::kString});
  const bool has_key = call.size() == 3;
  call.SetDefault(2, {std::string()}, TypeKind::kString);
  const auto extract = [has_key, member = part->second](std::string_view text, StringRef /*part*/, std::string_view key,
                                                        std::string& output) {
    const std::optional<Url> url = ParseUrl(text);
    const OptionalText result = !url ? std::nullopt : has_key ? FindQueryParameter(url->query, key) : (*url).*member;
    output += result.value_or("");
    return result.has_value();
  };
  return call.Bind(TypeKind::kString, extract, kCanFail);
}

}  // namespace

void RegisterUrlFunctions(FunctionRegistry& registry) { registry["PARSE_URL"] = ResolveParseUrl; }

}  // namespace lockstep
