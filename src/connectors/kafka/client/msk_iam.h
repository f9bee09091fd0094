#pragma once

#include <string>

// IAM authentication for Amazon MSK: the parameters of a request that is presigned with Signature Version 4.
// The results are secrets. Both functions block and throw as GetAwsCredentials does. They take the region from
// `broker_host` or else from the environment, and throw JobError if neither has one.
namespace lockstep {

// Returns the client message of the SASL mechanism AWS_MSK_IAM.
std::string CreateMskIamMessage(const std::string& broker_host);

// Returns the token for the SASL mechanism OAUTHBEARER.
std::string CreateMskIamToken(const std::string& broker_host);

}  // namespace lockstep
