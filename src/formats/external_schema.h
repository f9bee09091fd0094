#pragma once

#include <map>
#include <string>

namespace lockstep {

// By a key that identifies a declared field: a text that changes whenever the meaning of its bytes does.
using FieldEncodings = std::map<std::string, std::string>;

// A second base class of a format whose encoding depends on a file outside the job's SQL, and of its users.
class ExternalSchemaUser {
 public:
  virtual ~ExternalSchemaUser() = default;

  // Describes the file as this object has loaded it.
  virtual FieldEncodings GetFieldEncodings() const = 0;
};

// Returns an empty map unless `object` is an ExternalSchemaUser.
FieldEncodings FindFieldEncodings(const auto* object) {
  const auto* user = dynamic_cast<const ExternalSchemaUser*>(object);
  return user != nullptr ? user->GetFieldEncodings() : FieldEncodings();
}

}  // namespace lockstep
