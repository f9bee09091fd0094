#include "runtime/execution/receive_queue.h"

#include <algorithm>

namespace lockstep {

void ReceiveQueue::AddFrame(std::vector<RoutedBatch> batches, DeliverFunction deliver) {
  frames_.push_back({std::move(batches), std::move(deliver)});
  DeliverFrames();
}

void ReceiveQueue::ReleaseEpochs(uint64_t finished_epoch_count) {
  while (!epoch_bytes_.empty() && epoch_bytes_.begin()->first < finished_epoch_count) {
    resident_bytes_ -= epoch_bytes_.extract(epoch_bytes_.begin()).mapped();
  }
}

void ReceiveQueue::DeliverFrames() {
  for (; !frames_.empty() && !frames_.front().is_spilling; frames_.pop_front()) {
    QueuedFrame& frame = frames_.front();
    if (resident_bytes_ > limits_.received_bytes && !std::ranges::all_of(frame.batches, &RoutedBatch::is_spilled)) {
      frame.is_spilling = true;
      return scheduler_.ScheduleBlocking([this, &frame]() -> Task {
        for (RoutedBatch& batch : frame.batches) batch.SpillRows(row_spiller_);
        return [this, &frame]() LOCKSTEP_IN_EVENT {
          frame.is_spilling = false;
          DeliverFrames();
        };
      });
    }
    for (const RoutedBatch& batch : frame.batches) {
      if (batch.is_spilled()) continue;
      epoch_bytes_[batch.header().epoch_number] += batch.encoded_size();
      resident_bytes_ += batch.encoded_size();
    }
    frame.deliver(frame.batches);
  }
}

}  // namespace lockstep
