// Measures the unit costs of the roofline. Usage: measure_roofline NEW_FILE
#include <liburing.h>
#include <time.h>

#include <chrono>
#include <cstdio>
#include <random>

#include "run_file.h"

namespace state_runs {
namespace {

constexpr size_t kFileBytes = 512 << 20;
constexpr size_t kTransferBytes = kTransferPages * kPageBytes;
volatile uint64_t result_sink;  // Keeps the measured loops from being optimized away.

void PrintUnitCost(const std::string& name, double unit_count, auto action) {
  const clock_t start_cpu = clock();
  const auto start_wall = std::chrono::steady_clock::now();
  action();
  const std::chrono::duration<double, std::nano> wall = std::chrono::steady_clock::now() - start_wall;
  std::printf("%s cpu_ns=%.4g wall_ns=%.4g\n", name.c_str(), 1e9 * (clock() - start_cpu) / CLOCKS_PER_SEC / unit_count,
              wall.count() / unit_count);
}

void MeasureDisk(const std::string& path) {
  const DirectFile file(path, O_RDWR | O_CREAT | O_EXCL);
  unlink(path.c_str());
  const PageBuffer buffer = AllocatePages(128 * kPageBytes);
  std::mt19937_64 random(1);
  std::generate_n(buffer.get(), kTransferBytes, std::ref(random));
  PrintUnitCost("write_kib", kFileBytes / 1024, [&] {
    for (size_t offset = 0; offset < kFileBytes; offset += kTransferBytes)
      file.AppendBytes(buffer.get(), kTransferBytes);
    REQUIRE(fdatasync(file.descriptor) == 0, path);
  });
  PrintUnitCost("read_kib", kFileBytes / 1024, [&] {
    for (size_t offset = 0; offset < kFileBytes; offset += kTransferBytes)
      file.ReadBytes(buffer.get(), kTransferBytes, offset);
  });
  io_uring ring;
  REQUIRE(io_uring_queue_init(128, &ring, IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN) == 0, path);
  for (const int queue_depth : {1, 128}) {
    PrintUnitCost("random_page_depth_" + std::to_string(queue_depth), 1000 * queue_depth, [&] {
      for (int batch_index = 0; batch_index < 1000; ++batch_index) {
        for (int i = 0; i < queue_depth; ++i) {
          io_uring_prep_read(io_uring_get_sqe(&ring), file.descriptor, &buffer[i * kPageBytes], kPageBytes,
                             random() % (kFileBytes / kPageBytes) * kPageBytes);
        }
        REQUIRE(io_uring_submit_and_wait(&ring, queue_depth) == queue_depth, path);
        for (int i = 0; i < queue_depth; ++i) {
          io_uring_cqe* completion = nullptr;
          REQUIRE(io_uring_wait_cqe(&ring, &completion) == 0 && completion->res == kPageBytes, path);
          io_uring_cqe_seen(&ring, completion);
        }
      }
    });
  }
  io_uring_queue_exit(&ring);
}

void MeasureMemory() {
  constexpr size_t kAccessCount = 1 << 24;
  const PageBuffer memory = AllocatePages(kFileBytes);
  std::memset(memory.get(), 1, kFileBytes);
  PrintUnitCost("random_cache_line", kAccessCount, [&] {
    for (size_t i = 0; i < kAccessCount; ++i) result_sink = memory[(i * i * 0x9e3779b97f4a7c15 >> 32) % kFileBytes];
  });
  PrintUnitCost("hash_32_bytes", kAccessCount, [&] {
    for (size_t i = 0; i < kAccessCount; ++i) result_sink = HashBytes({&memory[i % kPageBytes], 32});
  });
  PrintUnitCost("checksum_page", 1 << 18, [&] {
    for (size_t i = 0; i < 1 << 18; ++i) result_sink = ComputePageChecksum(&memory[i % kTransferPages * kPageBytes]);
  });
}

}  // namespace
}  // namespace state_runs

int main(int argc, char** argv) {
  REQUIRE(argc == 2, "usage: measure_roofline NEW_FILE");
  state_runs::MeasureDisk(argv[1]);
  state_runs::MeasureMemory();
}
