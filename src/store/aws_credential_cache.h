#pragma once

#include "store/aws_credentials.h"

// The process's current credentials, which all stores and sinks share. Thread-safe.
namespace lockstep {

// Blocks, and throws as FetchAwsCredentials does, only if there are no unexpired credentials. Otherwise it refreshes
// them on another thread when they are due, so that a slow server delays no request, such as a lease renewal.
AwsCredentials GetAwsCredentials();

// Makes the next call of GetAwsCredentials fetch new ones, unless `rejected` has been replaced already.
void InvalidateAwsCredentials(const AwsCredentials& rejected);

}  // namespace lockstep
