#pragma once

#include <memory>
#include <string>

#include "simulation/remote_service.h"
#include "store/object_store.h"

namespace lockstep {

// Where the stores of one simulation keep their objects. It must outlive them.
class SimulatedStorage {
 public:
  virtual ~SimulatedStorage() = default;

  virtual std::shared_ptr<ObjectStore> OpenStore(const std::string& name) = 0;

  // Loses some or all of what has not been synced.
  virtual void CutPower() = 0;
};

// Like S3: durable at once, but a request that has timed out can still take effect.
std::unique_ptr<SimulatedStorage> CreateSimulatedBucket(RemoteService& service);

// The product's directory store, on a file system that keeps only synced names through a power loss.
std::unique_ptr<SimulatedStorage> CreateSimulatedDisk(RemoteService& service);

}  // namespace lockstep
