#pragma once

#include <google/protobuf/repeated_field.h>

#include <algorithm>

namespace lockstep {

template <typename Message, typename Predicate>
void EraseIf(google::protobuf::RepeatedPtrField<Message>& messages, Predicate predicate) {
  messages.erase(std::remove_if(messages.begin(), messages.end(), predicate), messages.end());
}

}  // namespace lockstep
