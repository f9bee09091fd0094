#include "store/aws_credential_cache.h"

#include <absl/time/clock.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <mutex>
#include <thread>

namespace lockstep {
namespace {

// Another program may rotate the keys in a profile, which state no expiration.
constexpr absl::Duration kReloadInterval = absl::Minutes(1);
constexpr absl::Duration kMinRefreshDelay = absl::Seconds(1);

struct CredentialCache {
  std::mutex mutex;  // Guards the other fields.
  AwsCredentials credentials{.expiration = absl::InfinitePast()};
  absl::Time refresh_time;

  // At half of the remaining lifetime, which leaves time for several retries.
  void ScheduleRefresh() {
    const absl::Duration remaining_time = credentials.expiration - absl::Now();
    refresh_time =
        absl::Now() +
        (remaining_time == absl::InfiniteDuration() ? kReloadInterval : std::max(remaining_time / 2, kMinRefreshDelay));
  }
};

// It is never destroyed, because threads use it until the process exits.
CredentialCache& GetCache() {
  static auto* const cache = new CredentialCache;
  return *cache;
}

void RefreshCredentials() {
  try {
    AwsCredentials credentials = FetchAwsCredentials();
    CredentialCache& cache = GetCache();
    const std::scoped_lock lock(cache.mutex);
    cache.credentials = std::move(credentials);
    cache.ScheduleRefresh();
  } catch (const std::exception& error) {
    spdlog::warn("refreshing the AWS credentials failed and will be retried: {}", error.what());
  }
}

}  // namespace

AwsCredentials GetAwsCredentials() {
  CredentialCache& cache = GetCache();
  const std::scoped_lock lock(cache.mutex);
  if (absl::Now() >= cache.credentials.expiration) {
    cache.credentials = FetchAwsCredentials();
    cache.ScheduleRefresh();
  } else if (absl::Now() >= cache.refresh_time) {
    cache.ScheduleRefresh();
    std::thread(RefreshCredentials).detach();
  }
  return cache.credentials;
}

void InvalidateAwsCredentials(const AwsCredentials& rejected) {
  CredentialCache& cache = GetCache();
  const std::scoped_lock lock(cache.mutex);
  if (cache.credentials.session_token == rejected.session_token) cache.credentials.expiration = absl::InfinitePast();
}

}  // namespace lockstep
