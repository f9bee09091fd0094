#include "connectors/kafka/protocol/fetch_buffer.h"

#include "common/buffer_manager.h"
#include "formats/format.h"

namespace lockstep {

FetchBuffer AllocateFetchBuffer(size_t size) {
  struct ReservedBytes {
    std::unique_ptr<char[]> bytes;
    MemoryReservation reservation{GetProcessBufferManager(), MemoryUse::kInput};
  };
  const auto owner = std::make_shared<ReservedBytes>();
  owner->bytes = std::make_unique_for_overwrite<char[]>(size + Record::kPadding);
  owner->reservation.Resize(size);
  return {owner, owner->bytes.get()};
}

}  // namespace lockstep
