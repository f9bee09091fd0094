#include "plan/plan_encoding.h"

#include <absl/container/flat_hash_map.h>

#include <any>
#include <ranges>

#include "plan/stored_fields.h"

// A number is a varint. A struct, a container and an optional begin with their element count, and a variant with its
// index. A pointer is 0 for nullptr, and otherwise its object's number, which the object follows at its first use.
namespace lockstep {
namespace {

template <typename T>
concept Number = std::is_integral_v<T> || std::is_enum_v<T>;

class PlanWriter {
 public:
  explicit PlanWriter(std::string& bytes) : writer_(bytes) {}

  void Write(const std::string& text) { writer_.WriteString(text); }
  void Write(const Value& value) { WriteValue(value, writer_); }
  void Write(const TimeZone& zone) { Write(zone.name()); }
  void Write(const Kernel& kernel) { Write(GetKernelSignature(kernel)); }

  template <typename Key, typename T>
  void Write(const std::pair<Key, T>& entry) {
    Write(entry.first);
    Write(entry.second);
  }

  template <typename T>
  void Write(const std::optional<T>& value) {
    Write(value.has_value());
    if (value) Write(*value);
  }

  template <typename... Types>
  void Write(const std::variant<Types...>& value) {
    Write(value.index());
    std::visit([this](const auto& alternative) { this->Write(alternative); }, value);
  }

  template <typename T>
  void Write(const std::shared_ptr<const T>& pointer) {
    if (!pointer) return Write(0);
    const auto [entry, is_new] =
        object_numbers_.emplace(std::shared_ptr<const void>(pointer), object_numbers_.size() + 1);
    Write(entry->second);
    if (is_new) Write(*pointer);
  }

  template <typename T>
  void Write(const T& value) {
    if constexpr (Number<T>) {
      writer_.WriteVarint(static_cast<uint64_t>(value));
    } else if constexpr (std::ranges::range<T>) {
      Write(value.size());
      for (const auto& element : value) Write(element);
    } else {
      // The reader uses the same list of members, which therefore are not const.
      VisitStoredFields(const_cast<T&>(value), [this](const auto&... fields) {
        this->Write(sizeof...(fields));
        (this->Write(fields), ...);
      });
    }
  }

 private:
  ByteWriter writer_;
  // It owns its keys, since the parameters of a kernel are temporary objects whose addresses would be reused.
  absl::flat_hash_map<std::shared_ptr<const void>, size_t> object_numbers_;
};

class PlanReader {
 public:
  explicit PlanReader(std::string_view bytes) : reader_(bytes) {}

  LogicalPlan ReadPlan() {
    ReadNumberUpTo(kPlanVersion, "version");
    auto plan = ReadNew<LogicalPlan>();
    if (!reader_.remaining().empty())
      throw JobError("malformed data: {} bytes follow a plan", reader_.remaining().size());
    return plan;
  }

 private:
  uint64_t ReadNumberUpTo(uint64_t max_value, std::string_view description) {
    const uint64_t value = reader_.ReadVarint();
    if (value > max_value) {
      throw PlanError("the stored plan needs a later release: it has the {} {}, and this release reads up to {}",
                      description, value, max_value);
    }
    return value;
  }

  template <typename T>
  T ReadNew() {
    T value{};
    Read(value);
    return value;
  }

  void Read(std::string& text) { text = reader_.ReadString(); }
  void Read(Value& value) { value = ReadValue(reader_); }

  void Read(TimeZone& zone) {
    const auto [entry, is_new] = zones_.try_emplace(ReadNew<std::string>());
    if (is_new) entry->second = TimeZone::Load(entry->first);
    zone = entry->second;
  }

  template <typename Key, typename T>
  void Read(std::map<Key, T>& entries) {
    for (uint64_t count = reader_.ReadVarint(); count > 0; --count) Read(entries[ReadNew<Key>()]);
  }

  template <typename T>
  void Read(std::optional<T>& value) {
    if (ReadNew<bool>()) value = ReadNew<T>();
  }

  template <typename... Types>
  void Read(std::variant<Types...>& value) {
    const std::variant<Types...> alternatives[] = {Types{}...};
    value = alternatives[ReadNumberUpTo(sizeof...(Types) - 1, "operator number")];
    std::visit([this](auto& alternative) { this->Read(alternative); }, value);
  }

  template <typename T>
  void Read(std::shared_ptr<const T>& pointer) {
    const uint64_t number = reader_.ReadVarint();
    if (number == 0) return;
    if (number == objects_.size() + 1) {
      objects_.emplace_back();
      if constexpr (std::is_same_v<T, Kernel>) {
        pointer = CreateKernel(ReadNew<KernelSignature>());
      } else {
        auto object = std::make_shared<T>();
        Read(*object);
        pointer = std::move(object);
      }
      objects_[number - 1] = pointer;
      return;
    }
    const auto* earlier =
        std::any_cast<std::shared_ptr<const T>>(number <= objects_.size() ? &objects_[number - 1] : nullptr);
    if (earlier == nullptr) throw JobError("malformed data: a plan refers to its undefined object {}", number);
    pointer = *earlier;
  }

  template <typename T>
  void Read(T& value) {
    if constexpr (Number<T>) {
      value = static_cast<T>(reader_.ReadVarint());
    } else if constexpr (std::ranges::range<T>) {
      for (uint64_t count = reader_.ReadVarint(); count > 0; --count)
        value.insert(value.end(), ReadNew<typename T::value_type>());
    } else {
      VisitStoredFields(value, [this](auto&... fields) {
        [[maybe_unused]] auto count = static_cast<int>(this->ReadNumberUpTo(sizeof...(fields), "member count"));
        ((count-- > 0 ? this->Read(fields) : void()), ...);
      });
    }
  }

  ByteReader reader_;
  std::vector<std::any> objects_;
  std::map<std::string, TimeZone> zones_ = {{"UTC", {}}};
};

}  // namespace

std::string EncodePlan(const LogicalPlan& plan) {
  std::string bytes;
  PlanWriter writer(bytes);
  writer.Write(kPlanVersion);
  writer.Write(plan);
  return bytes;
}

LogicalPlan DecodePlan(std::string_view bytes) { return PlanReader(bytes).ReadPlan(); }

}  // namespace lockstep
