// Times Lockstep's LZ4 decoder and liblz4 alternately, in CPU nanoseconds per KB of content.
// Usage: lz4_benchmark FILE...
#include <fmt/format.h>
#include <lz4frame.h>

#include <algorithm>
#include <array>
#include <ctime>
#include <fstream>
#include <vector>

#include "common/simd.h"
#include "formats/lz4_decoder.h"

namespace lockstep {
namespace {

constexpr size_t kMaxContentSize = 4 << 20;  // Too much for the branch predictor to learn.

std::vector<std::string> CompressFile(const char* path, size_t frame_size) {
  std::ifstream file(path, std::ios::binary);
  std::vector<std::string> frames;
  for (std::string content(frame_size, '\0');
       frames.size() * frame_size < kMaxContentSize && file.read(content.data(), frame_size);) {
    std::string frame(LZ4F_compressFrameBound(frame_size, nullptr), '\0');
    frame.resize(LZ4F_compressFrame(frame.data(), frame.size(), content.data(), frame_size, nullptr) +
                 kLz4InputPadding);
    frames.push_back(frame);
  }
  return frames;
}

void RunBenchmark(const char* path, size_t frame_size) {
  const std::vector<std::string> frames = CompressFile(path, frame_size);
  std::vector<char> output(frame_size + (64 << 10));
  LZ4F_dctx* context = nullptr;
  LZ4F_createDecompressionContext(&context, LZ4F_VERSION);
  constexpr std::array kNames = {"baseline", "AVX2", "AVX-512", "liblz4"};
  std::array<std::vector<double>, kNames.size()> times;
  for (size_t pass = 0; pass < 31 * kNames.size(); ++pass) {
    const size_t variant = pass % kNames.size();
    const bool uses_library = variant + 1 == kNames.size();
    if (!uses_library) LimitInstructionSet(static_cast<InstructionSet>(variant));
    const std::clock_t start = std::clock();
    for (const std::string& frame : frames) {
      size_t input_size = frame.size() - kLz4InputPadding;
      size_t output_size = output.size();
      if (uses_library) {
        LZ4F_decompress(context, output.data(), &output_size, frame.data(), &input_size, nullptr);
      } else {
        DecompressLz4Frames({frame.data(), input_size}, output);
      }
    }
    times[variant].push_back(static_cast<double>(std::clock() - start) * 1e12 / CLOCKS_PER_SEC /
                             static_cast<double>(frames.size() * frame_size));
  }
  LZ4F_freeDecompressionContext(context);
  fmt::print("frames of {:6} bytes:", frame_size);
  for (size_t variant = 0; variant < kNames.size(); ++variant) {
    std::ranges::sort(times[variant]);
    fmt::print("  {} {:4.0f}", kNames[variant], times[variant][times[variant].size() / 2]);
  }
  fmt::print("\n");
}

}  // namespace
}  // namespace lockstep

int main(int argc, char** argv) {
  for (const char* path : std::span(argv + 1, argc - 1)) {
    fmt::print("{}\n", path);
    for (const size_t frame_size : {2 << 10, 32 << 10}) lockstep::RunBenchmark(path, frame_size);
  }
}
