#include "sql/secrets.h"

#include <re2/re2.h>
#include <unicode/utf8.h>

#include <algorithm>
#include <array>
#include <functional>
#include <vector>

#include "common/error.h"

namespace lockstep {
namespace {

using Groups = std::array<re2::StringPiece, 3>;  // The match and up to two capture groups.

// Matches bytes, since the text may not be UTF-8, and ignores case.
RE2 CompilePattern(const std::string& pattern) { return {"(?is)" + pattern, RE2::Latin1}; }

void ForEachMatch(std::string_view text, const RE2& pattern, const std::function<void(const Groups&)>& consume) {
  Groups groups;
  for (size_t offset = 0;
       pattern.Match({text.data(), text.size()}, offset, text.size(), RE2::UNANCHORED, groups.data(), groups.size());) {
    offset = groups[0].data() + groups[0].size() - text.data();
    consume(groups);
  }
}

// Users leave '@' in a name and '/' in a password unescaped, so a password extends to the last '@' of its URL.
std::vector<re2::StringPiece> ListUrlPasswords(std::string_view text) {
  static const RE2 kUserInfo =
      CompilePattern(R"((?:\$\{(?:env|file):[^}]+\}|\$[^{\s'/:]|[^\s'/:\[$])*\$?:((?:[^\s']|'')+)@)");
  static const RE2 kPortAndPath = CompilePattern(R"((?:\d+|\$\{(?:env|file):[^}]+\})(?:,[^/@]*)?/.*)");
  constexpr std::string_view kSchemeEnd = "://";
  std::vector<re2::StringPiece> passwords;
  for (size_t begin = text.find(kSchemeEnd); begin != std::string_view::npos; begin = text.find(kSchemeEnd)) {
    text.remove_prefix(begin + kSchemeEnd.size());
    const std::string_view url_text = text.substr(0, text.find(kSchemeEnd));
    re2::StringPiece url(url_text.data(), url_text.size());
    re2::StringPiece password;
    if (RE2::Consume(&url, kUserInfo, &password) && !RE2::FullMatch(password, kPortAndPath))
      passwords.push_back(password);
  }
  return passwords;
}

// Whether `value` has literal text where a credential belongs.
bool HasLiteralCredential(std::string_view key, re2::StringPiece value) {
  static const RE2 kReferences = CompilePattern(R"((?:\$\{(?:env|file):[^}]+\}|[\s"'])*)");
  static const RE2 kUserName = CompilePattern(R"((?:\$\{(?:env|file):[^}]+\}|[^:$])*:)");
  static const RE2 kLoginOption = CompilePattern(R"(([\w.-]+)\s*=\s*("(?:\\.|[^"\\])*"|''.*?''|[^\s;]+))");
  if (key.find("jaas") == std::string_view::npos) {
    if (key.ends_with("info")) RE2::Consume(&value, kUserName);
    return !RE2::FullMatch(value, kReferences);
  }
  bool has_literal = false;
  ForEachMatch({value.data(), value.size()}, kLoginOption, [&](const Groups& groups) {
    has_literal |= IsSecretKey({groups[1].data(), groups[1].size()}) && !RE2::FullMatch(groups[2], kReferences);
  });
  return has_literal;
}

bool HasLiteralUrlParameter(std::string_view text) {
  // A parameter can follow a wrong separator, and so be part of the previous one's value.
  static const RE2 kParameter = CompilePattern(R"([?&;,:\s]([\w.-]+)=)");
  bool has_literal = false;
  ForEachMatch(text, kParameter, [&](const Groups& groups) {
    std::string_view value = text.substr(groups[0].data() + groups[0].size() - text.data());
    value = value.substr(0, value.find_first_of("& \t\r\n"));
    has_literal |= IsSecretKey({groups[1].data(), groups[1].size()}) &&
                   HasLiteralCredential("password", {value.data(), value.size()});
  });
  return has_literal;
}

[[noreturn]] void RefuseSecret(SqlLocation location, std::string_view subject) {
  throw PlanError(location,
                  "{} holds a secret, and the cluster would store it. Write ${{env:NAME}} instead, and set NAME in the "
                  "environment of every node; or write ${{file:PATH}}",
                  subject);
}

[[noreturn]] void RefuseSecret(std::string_view sql, const char* position, std::string_view subject) {
  const std::string_view prefix = sql.substr(0, position - sql.data());
  const std::string_view line = prefix.substr(prefix.rfind('\n') + 1);
  const SqlLocation location{
      static_cast<int>(std::ranges::count(prefix, '\n')) + 1,
      static_cast<int>(std::ranges::count_if(line, [](char byte) { return !U8_IS_TRAIL(byte); })) + 1};
  RefuseSecret(location, subject);
}

}  // namespace

bool IsSecretKey(std::string_view key) {
  static const RE2 kSecret = CompilePattern(
      R"(password|passphrase|secret|jaas|token|credential|user[.-]info|key\.pem|\.sas\.|(?:api|access|account|private|keystore|encryption)[._-]?key)");
  static const RE2 kPublic =
      CompilePattern(R"((?:[.-](?:url|location|source|class|ms|provider|enabled|backoff|time-ratio)|tokenauth)$)");
  const re2::StringPiece text(key.data(), key.size());
  return RE2::PartialMatch(text, kSecret) && !RE2::PartialMatch(text, kPublic);
}

// Misplaced quotes make the end of a value unknown, so it extends to the next line that clearly starts something else.
std::string HideSecrets(std::string_view sql) {
  static const RE2 kWord = CompilePattern(R"(([\w.-]+)(['"`]|\s*[=:])?)");
  static const RE2 kValueEnd =
      CompilePattern(R"(\n[ \t]*(?:,?\s*'[\w.-]+'\s*=|\)|(?:CREATE|INSERT|SET|RESET|EXECUTE|FROM|WHERE)\s))");
  std::vector<bool> is_hidden(sql.size());
  size_t hidden_end = 0;
  ForEachMatch(sql, kWord, [&](const Groups& groups) {
    const std::string_view word(groups[1].data(), groups[1].size());
    const size_t begin = groups[0].data() + groups[0].size() - sql.data();
    const bool is_key = !groups[2].empty() || word.find_first_of(".-") != std::string_view::npos;
    if (begin < hidden_end || !is_key || !IsSecretKey(word)) return;
    re2::StringPiece end;
    const bool has_end = kValueEnd.Match({sql.data(), sql.size()}, begin, sql.size(), RE2::UNANCHORED, &end, 1);
    hidden_end = has_end ? end.data() - sql.data() : sql.size();
    std::fill(is_hidden.begin() + begin, is_hidden.begin() + hidden_end, true);
  });
  for (const re2::StringPiece password : ListUrlPasswords(sql)) {
    std::fill_n(is_hidden.begin() + (password.data() - sql.data()), password.size(), true);
  }
  std::string result;
  for (size_t index = 0; index < sql.size(); ++index) {
    if (!is_hidden[index] || sql[index] == '\n') {
      result += sql[index];
    } else if (!U8_IS_TRAIL(sql[index])) {
      result += '*';
    }
  }
  return result;
}

void RefuseLiteralSecrets(std::string_view sql) {
  static const RE2 kOption = CompilePattern(
      fmt::format(R"('([\w.-]+)'{0}={0}'((?:[^']|'')*)')", R"((?:\s|--[^\n]*\n|/\*(?:[^*]|\*+[^*/])*\*+/)*)"));
  static const RE2 kUnquotedSetting = CompilePattern(R"(\bSET\s+([\w.-]+)\s*=\s*([^;\n]*))");
  for (const RE2* pattern : {&kOption, &kUnquotedSetting}) {
    ForEachMatch(sql, *pattern, [&](const Groups& groups) {
      const std::string_view key(groups[1].data(), groups[1].size());
      if (IsSecretKey(key) && HasLiteralCredential(key, groups[2])) {
        RefuseSecret(sql, groups[0].data(), fmt::format("option '{}'", key));
      }
    });
  }
  for (const re2::StringPiece password : ListUrlPasswords(sql)) {
    if (HasLiteralCredential("password", password)) RefuseSecret(sql, password.data(), "the URL");
  }
}

void RefuseSecretOption(std::string_view key, std::string_view value, SqlLocation location) {
  bool has_secret = IsSecretKey(key) && HasLiteralCredential(key, {value.data(), value.size()});
  // A reference can hold the start of a URL, and that of JDBC needs no slashes.
  const bool is_url = key.ends_with("url") || value.find("://") != std::string_view::npos;
  has_secret |= is_url && HasLiteralUrlParameter(value);
  for (const re2::StringPiece password : ListUrlPasswords(value))
    has_secret |= HasLiteralCredential("password", password);
  if (has_secret) RefuseSecret(location, fmt::format("option '{}'", key));
}

}  // namespace lockstep
