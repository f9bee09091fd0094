#pragma once

#include "state/state_block.h"

namespace lockstep {

// Appends `tag` to each header, so that an operator recognizes the blocks of another that it wraps.
class TaggingStateWriter final : public StateWriter {
 public:
  TaggingStateWriter(StateWriter& writer, char tag) : writer_(writer), tag_(tag) {}

  bool Reuse(uint64_t block_id) override { return writer_.Reuse(block_id); }
  bool ReuseRestored(uint64_t restored_id) override { return writer_.ReuseRestored(restored_id); }

  void Add(uint64_t block_id, StateBlock block) override { writer_.Add(block_id, AddTag(std::move(block), tag_)); }

  void AddDeferred(uint64_t block_id, const std::function<StateBlock()>& create_block) override {
    writer_.AddDeferred(block_id, [create_block, tag = tag_] { return AddTag(create_block(), tag); });
  }

 private:
  static StateBlock AddTag(StateBlock block, char tag) {
    block.header.push_back(tag);
    return block;
  }

  StateWriter& writer_;
  char tag_;
};

inline StateBlock RemoveBlockTag(StateBlock block) {
  block.header.pop_back();
  return block;
}

}  // namespace lockstep
