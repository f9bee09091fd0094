#include "connectors/kafka/client/sasl.h"

#include <gtest/gtest.h>

namespace lockstep {
namespace {

// Runs the example exchange of RFC 7677, section 3, and returns the client's messages.
std::vector<std::string> RunScramExample(const std::string& server_nonce, const std::string& server_signature) {
  const std::array replies = {"r=" + server_nonce + ",s=W22ZaJ0SNY7soEsUEjb6gQ==,i=4096", "v=" + server_signature};
  std::vector<std::string> messages;
  AuthenticateWithSasl({"SCRAM-SHA-256", "user", "pencil"}, "rOprNGfwEbeRWgbNEkqO", [&](std::string_view message) {
    messages.emplace_back(message);
    return replies.at(messages.size() - 1);
  });
  return messages;
}

TEST(SaslTest, ScramProvesThePasswordAndVerifiesTheServer) {
  const std::string nonce = "rOprNGfwEbeRWgbNEkqO%hvYDpWUa2RaTCAfuxFIlj)hNlF$k0";
  const std::string signature = "6rriTRBi23WpRR/wtup+mMhUZUn/dB5nLTJRsjl95G4=";
  EXPECT_EQ(RunScramExample(nonce, signature).at(1),
            "c=biws,r=" + nonce + ",p=dHzbZapWIk4jUhN+Ute9ytag9zjfMHgsqmmiz7AndVQ=");
  EXPECT_THROW(RunScramExample(nonce, "A" + signature.substr(1)), JobError);
  EXPECT_THROW(RunScramExample("other", signature), JobError);
}

}  // namespace
}  // namespace lockstep
