// Strict reading of TOML. Getters never fail: after an error they return a default, and TomlDocument::finish reports
// the first error, or the first key that was never read, as "FILE:LINE: KEY: CAUSE".
#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "core/base/error.h"

namespace feedrelay {

struct TomlEntry;

// A value, an array, a table or an absent key. Cheap to copy, and valid while its document lives.
class TomlValue {
 public:
  explicit TomlValue(TomlEntry& entry) : entry_(&entry) {}

  // Looks up `key` in this table, and marks it as known. An absent table has only absent keys.
  TomlValue operator[](std::string_view key) const;
  // Whether the key is present.
  explicit operator bool() const;
  bool is_array() const;
  bool is_string() const;
  // Of an array, or of an array of tables. Empty if the key is absent.
  std::vector<TomlValue> get_elements() const;

  // For these getters an absent key is an error. The limits are inclusive.
  std::string get_string() const;
  bool get_bool() const;
  int64_t get_integer(int64_t minimum, int64_t maximum) const;
  // Accepts an integer too.
  double get_number(double minimum, double maximum) const;
  // The index of the string among `choices`, ignoring letter case.
  size_t get_choice(std::span<const std::string_view> choices) const;

  // "FILE:LINE: KEY", as an error at this value begins.
  std::string describe_location() const;
  // Records an error at this value, or at its table if it is absent.
  void reject(std::string_view cause) const;
  // Returns the value of `result`, or records its error at this value.
  template <class Value>
  Value check(Result<Value> result) const {
    if (result) return std::move(*result);
    reject(result.error().message);
    return Value{};
  }
  void check(const Result<>& result) const {
    if (!result) reject(result.error().message);
  }

 private:
  TomlEntry* entry_;
};

class TomlDocument {
 public:
  // `file_name` appears in error messages.
  static Result<TomlDocument> parse(std::string_view text, std::string file_name);
  static Result<TomlDocument> load(const std::filesystem::path& path);

  TomlValue get_root() const;
  Result<> finish() const;

  struct State;

 private:
  std::shared_ptr<State> state_;
};

// A TOML string literal for `text`.
std::string quote_toml_string(std::string_view text);

}  // namespace feedrelay
