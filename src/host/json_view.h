// A read-only value of a large JSON file, with the accessors of nlohmann::json. It parses ten times
// as fast, because simdjson allocates no tree.
#pragma once

#include <fmt/format.h>
#include <simdjson.h>

#include <stdexcept>
#include <string>
#include <vector>

namespace fieldmesh {

/// Each accessor throws if the value has another type. The parser must outlive the view.
class JsonView {
 public:
  explicit JsonView(simdjson::dom::element element) : element_(element) {}

  bool contains(std::string_view key) const {
    return find_member(key).error() == simdjson::SUCCESS;
  }
  JsonView at(std::string_view key) const {
    const auto member = find_member(key);
    if (member.error() != simdjson::SUCCESS)
      throw std::invalid_argument(fmt::format("key {:?} not found", key));
    return JsonView(member.value_unsafe());
  }
  template <typename T>
  T value(std::string_view key, T default_value) const {
    return contains(key) ? at(key).get<T>() : default_value;
  }

  template <typename T>
  T get() const {
    if constexpr (std::is_same_v<T, std::string>) {
      return std::string(element_.get_string().value());
    } else if constexpr (std::is_integral_v<T> && !std::is_same_v<T, bool>) {
      return static_cast<T>(element_.get_int64().value());
    } else {
      return element_.get<T>().value();
    }
  }
  bool is_number_unsigned() const { return element_.is_uint64(); }
  std::string dump() const { return simdjson::minify(element_); }
  std::vector<JsonView> list_elements() const {
    std::vector<JsonView> elements;
    for (const simdjson::dom::element element : element_.get_array())
      elements.emplace_back(element);
    return elements;
  }

 private:
  simdjson::simdjson_result<simdjson::dom::element> find_member(std::string_view key) const {
    return element_.get_object().value().at_key(key);
  }

  simdjson::dom::element element_;
};

}  // namespace fieldmesh
