#include "store/upload_queue.h"

#include "common/error.h"

namespace lockstep {
namespace {

// The simulator cannot suspend a task on a condition variable, so waiting tasks sleep.
constexpr Duration kPollInterval = std::chrono::milliseconds(2);

}  // namespace

UploadQueue::UploadQueue(std::shared_ptr<ObjectStore> store, Environment& environment, size_t max_upload_count)
    : store_(std::move(store)), environment_(environment), max_upload_count_(max_upload_count) {
  LOCKSTEP_CHECK(max_upload_count > 0, "max_upload_count is {}", max_upload_count);
}

void UploadQueue::StartUpload(std::string key, std::vector<std::string> pieces) {
  WaitForUploads(max_upload_count_ - 1);
  environment_.PostBlocking([store = store_, upload = uploads_.emplace_back(std::make_shared<Upload>()),
                             key = std::move(key), pieces = std::move(pieces)]() mutable {
    try {
      store->Create(key, std::vector<std::string_view>(pieces.begin(), pieces.end()));
    } catch (const std::exception&) {
      upload->error = std::current_exception();
    }
    pieces.clear();
    upload->has_ended = true;
  });
}

void UploadQueue::WaitForUploads(size_t remaining_count) {
  for (; uploads_.size() > remaining_count; uploads_.pop_front()) {
    while (!uploads_.front()->has_ended) environment_.Sleep(kPollInterval);
    if (uploads_.front()->error) std::rethrow_exception(uploads_.front()->error);
  }
}

}  // namespace lockstep
