#include "operations/admin/toml_reader.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <toml++/toml.h>

#include <algorithm>
#include <deque>
#include <optional>
#include <sstream>

#include "operations/admin/text_file.h"

namespace feedrelay {

struct TomlEntry {
  TomlDocument::State* document = nullptr;
  const toml::node* node = nullptr;  // Null if the key is absent.
  const TomlEntry* parent = nullptr;
  std::string key;  // Empty for the root and for the elements of an array.
};

struct TomlDocument::State {
  std::string file_name;
  toml::table root;
  std::deque<TomlEntry> entries;  // The first is the root.
  absl::flat_hash_set<const toml::node*> known_nodes;
  const TomlEntry* rejected_entry = nullptr;
  std::string rejection_cause;
};

namespace {

using State = TomlDocument::State;

// toml++ recurses once per segment of a dotted key, without a limit.
constexpr std::ptrdiff_t kMaxDotsPerLine = 8192;

struct UnknownKey {
  const toml::table* table = nullptr;
  const toml::key* key = nullptr;
};

Result<> validate_text(std::string_view text, const std::string& file_name) {
  if (text.starts_with("\xff\xfe") || text.starts_with("\xfe\xff") || text.find('\0') != std::string_view::npos) {
    return make_error("{}: the file is UTF-16 or binary; expected UTF-8 text", file_name);
  }
  size_t line_number = 0;
  for (const absl::string_view line : absl::StrSplit(absl::string_view(text.data(), text.size()), '\n')) {
    ++line_number;
    if (std::count(line.begin(), line.end(), '.') > kMaxDotsPerLine)
      return make_error("{}:{}: line has more than {} dots", file_name, line_number, kMaxDotsPerLine);
  }
  return {};
}

bool equals_ignoring_case(std::string_view first, std::string_view second) {
  return absl::EqualsIgnoreCase({first.data(), first.size()}, {second.data(), second.size()});
}

// Such as "nodes.addresses".
std::string get_key_path(const TomlEntry& entry) {
  const std::string parent_path = entry.parent != nullptr ? get_key_path(*entry.parent) : "";
  return parent_path.empty() || entry.key.empty() ? parent_path + entry.key : parent_path + "." + entry.key;
}

uint32_t get_line_number(const TomlEntry& entry) {
  return entry.node != nullptr ? entry.node->source().begin.line : get_line_number(*entry.parent);
}

std::string describe_location(const TomlEntry& entry) {
  const std::string key_path = get_key_path(entry);
  return fmt::format("{}:{}{}{}", entry.document->file_name, get_line_number(entry), key_path.empty() ? "" : ": ",
                     key_path);
}

void reject_type(const TomlValue& value, const toml::node* node, std::string_view expected) {
  if (node == nullptr) return value.reject(fmt::format("missing key; expected {}", expected));
  std::ostringstream type;
  type << node->type();
  value.reject(fmt::format("expected {}, found a value of type {}", expected, type.str()));
}

// Sets `first` to the unknown key with the lowest line number.
void find_unknown_key(const State& state, const toml::node& node, UnknownKey& first) {
  if (const toml::array* array = node.as_array()) {
    for (const toml::node& element : *array) find_unknown_key(state, element, first);
  } else if (const toml::table* table = node.as_table()) {
    for (const auto& [key, value] : *table) {
      if (state.known_nodes.contains(&value)) {
        find_unknown_key(state, value, first);
      } else if (first.key == nullptr || key.source().begin < first.key->source().begin) {
        first = {table, &key};
      }
    }
  }
}

// Lists the keys that the reader looked up in the same table.
Error describe_unknown_key(const State& state, const UnknownKey& unknown) {
  std::vector<std::string_view> expected_keys;
  for (const TomlEntry& entry : state.entries) {
    if (entry.parent == nullptr || entry.parent->node != unknown.table) continue;
    if (std::count(expected_keys.begin(), expected_keys.end(), entry.key) == 0) expected_keys.push_back(entry.key);
  }
  const std::string_view key = unknown.key->str();
  const auto similar = std::find_if(expected_keys.begin(), expected_keys.end(),
                                    [&](std::string_view expected) { return equals_ignoring_case(expected, key); });
  const std::string advice = similar != expected_keys.end()
                                 ? fmt::format("keys are case-sensitive: write \"{}\"", *similar)
                                 : fmt::format("expected one of: {}", fmt::join(expected_keys, ", "));
  return {fmt::format("{}:{}: unknown key {}; {}", state.file_name, unknown.key->source().begin.line, quote_text(key),
                      advice)};
}

}  // namespace

TomlValue TomlValue::operator[](std::string_view key) const {
  const toml::node* child = nullptr;
  if (entry_->node != nullptr) {
    if (const toml::table* table = entry_->node->as_table()) {
      child = table->get(key);
    } else {
      reject_type(*this, entry_->node, "a table");
    }
  }
  State& document = *entry_->document;
  document.known_nodes.insert(child);
  return TomlValue(document.entries.emplace_back(TomlEntry{&document, child, entry_, std::string(key)}));
}

TomlValue::operator bool() const { return entry_->node != nullptr; }

bool TomlValue::is_array() const { return *this && entry_->node->is_array(); }
bool TomlValue::is_string() const { return *this && entry_->node->is_string(); }

std::vector<TomlValue> TomlValue::get_elements() const {
  std::vector<TomlValue> elements;
  if (is_array()) {
    for (const toml::node& element : *entry_->node->as_array()) {
      elements.emplace_back(entry_->document->entries.emplace_back(TomlEntry{entry_->document, &element, entry_, ""}));
    }
  } else if (*this) {
    reject_type(*this, entry_->node, "an array");
  }
  return elements;
}

std::string TomlValue::get_string() const {
  if (*this && entry_->node->is_string()) return entry_->node->as_string()->get();
  reject_type(*this, entry_->node, "a string");
  return {};
}

bool TomlValue::get_bool() const {
  if (*this && entry_->node->is_boolean()) return entry_->node->as_boolean()->get();
  reject_type(*this, entry_->node, "true or false");
  return false;
}

int64_t TomlValue::get_integer(int64_t minimum, int64_t maximum) const {
  if (!*this || !entry_->node->is_integer()) {
    reject_type(*this, entry_->node, "an integer");
    return minimum;
  }
  const int64_t value = entry_->node->as_integer()->get();
  if (value >= minimum && value <= maximum) return value;
  reject(fmt::format("{} is out of range; expected {} to {}", value, minimum, maximum));
  return minimum;
}

double TomlValue::get_number(double minimum, double maximum) const {
  if (!*this || !entry_->node->is_number()) {
    reject_type(*this, entry_->node, "a number");
    return minimum;
  }
  const double value = entry_->node->is_integer() ? static_cast<double>(entry_->node->as_integer()->get())
                                                  : entry_->node->as_floating_point()->get();
  if (value >= minimum && value <= maximum) return value;
  reject(fmt::format("{} is out of range; expected {} to {}", value, minimum, maximum));
  return minimum;
}

size_t TomlValue::get_choice(std::span<const std::string_view> choices) const {
  const std::string text = get_string();
  for (size_t index = 0; index < choices.size(); ++index) {
    if (equals_ignoring_case(choices[index], text)) return index;
  }
  reject(fmt::format("unknown value {}; expected one of: {}", quote_text(text), fmt::join(choices, ", ")));
  return 0;
}

std::string TomlValue::describe_location() const { return feedrelay::describe_location(*entry_); }

void TomlValue::reject(std::string_view cause) const {
  State& document = *entry_->document;
  if (document.rejected_entry != nullptr) return;
  document.rejected_entry = entry_;
  document.rejection_cause = cause;
}

Result<TomlDocument> TomlDocument::parse(std::string_view text, std::string file_name) {
  if (const Result<> valid = validate_text(text, file_name); !valid) return tl::unexpected(valid.error());
  TomlDocument document;
  document.state_ = std::make_shared<State>();
  State& state = *document.state_;
  try {
    state.root = toml::parse(text);
  } catch (const toml::parse_error& error) {
    return make_error("{}:{}: invalid TOML: {}", file_name, error.source().begin.line, error.description());
  }
  state.file_name = std::move(file_name);
  state.entries.push_back({.document = &state, .node = &state.root});
  return document;
}

Result<TomlDocument> TomlDocument::load(const std::filesystem::path& path) {
  return read_text_file(path).and_then([&](const std::string& text) { return parse(text, path.string()); });
}

TomlValue TomlDocument::get_root() const { return TomlValue(state_->entries.front()); }

Result<> TomlDocument::finish() const {
  UnknownKey unknown;
  find_unknown_key(*state_, state_->root, unknown);
  const TomlEntry* rejected = state_->rejected_entry;
  if (rejected == nullptr) {
    if (unknown.key != nullptr) return tl::unexpected(describe_unknown_key(*state_, unknown));
    return {};
  }
  std::string message = fmt::format("{}: {}", describe_location(*rejected), state_->rejection_cause);
  // A misspelled key is the usual cause of a missing one.
  if (rejected->node == nullptr && unknown.key != nullptr) {
    message += "; also " + describe_unknown_key(*state_, unknown).message;
  }
  return tl::unexpected(Error{std::move(message)});
}

std::string quote_toml_string(std::string_view text) {
  std::ostringstream output;
  output << toml::toml_formatter(toml::value<std::string>(text), toml::format_flags::allow_multi_line_strings);
  return output.str();
}

}  // namespace feedrelay
