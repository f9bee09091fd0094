#include "cluster/jobs/ended_job_collector.h"

#include <spdlog/spdlog.h>

#include "checkpoint/garbage_collection.h"

namespace lockstep {
namespace {

constexpr Duration kCollectionRetryDelay = std::chrono::seconds(5);

}  // namespace

void EndedJobCollector::AddJob(proto::JobRecord job, uint64_t next_id) {
  jobs_.emplace_back(std::move(job), next_id);
  if (jobs_.size() == 1) CollectNextJob();
}

void EndedJobCollector::CollectNextJob() {
  scope_.RunBlocking([store = context_.store, job = jobs_.front()] { CollectEndedJob(*store, job.first, job.second); },
                     [this] { FinishCollection(); },
                     [this](const proto::Failure& failure) {
                       // A resubmission deletes the job's manifest, which is no cause for a warning.
                       spdlog::debug("deleting the obsolete objects of job '{}': {}", jobs_.front().first.name(),
                                     failure.message());
                       if (!IsTransient(failure)) return FinishCollection();
                       jobs_.push_back(jobs_.front());
                       scope_.PostDelayed(kCollectionRetryDelay, [this] { FinishCollection(); });
                     });
}

void EndedJobCollector::FinishCollection() {
  jobs_.pop_front();
  if (!jobs_.empty()) CollectNextJob();
}

}  // namespace lockstep
