// What a process reports about itself. Each value is added once, and appears in both /status and /metrics.
#pragma once

#include <map>
#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <string_view>
#include <vector>

namespace feedrelay {

class StatusReport;

// A JSON object of a report. Keys are in snake_case and end with the unit, such as _bytes or _seconds.
class StatusSection {
 public:
  // Adds the object `key`, whose metrics are named PREFIX_KEY_*.
  StatusSection add_section(const std::string& key) const;
  // Adds an object to the array `label` + "s". Its field "name" is `name`; its metrics are named PREFIX_LABEL_* and
  // carry the label `label`=`name`. Names must be unique within the array.
  StatusSection add_item(const std::string& label, const std::string& name) const;

  // The metric is PREFIX_KEY_total.
  void add_counter(const std::string& key, std::string_view help, uint64_t value) const;
  void add_gauge(const std::string& key, std::string_view help, double value) const;
  // A JSON boolean, and a gauge of 0 or 1.
  void add_flag(const std::string& key, std::string_view help, bool value) const;
  // A JSON string, and a gauge of 1 with the label `key`=`value`. For a small set of values.
  void add_state(const std::string& key, std::string_view help, std::string_view value) const;
  // A JSON string only.
  void add_text(const std::string& key, std::string_view value) const;

 private:
  friend class StatusReport;
  StatusSection() = default;
  nlohmann::json& get_object() const;

  StatusReport* report_ = nullptr;
  std::string json_pointer_;
  std::string metric_prefix_;
  std::map<std::string, std::string> labels_;
};

class StatusReport {
 public:
  StatusReport();
  ~StatusReport();

  // Its metric prefix is "feedrelay".
  StatusSection get_root();
  // Makes the process unhealthy. `description` names the cause.
  void add_problem(std::string description);

  const std::vector<std::string>& get_problems() const;
  // Both include the health and the problems.
  std::string format_json() const;
  std::string format_metrics() const;

 private:
  friend class StatusSection;
  struct State;
  std::unique_ptr<State> state_;
};

// Compact JSON text, with invalid UTF-8 replaced.
std::string format_json_text(const nlohmann::json& value);

}  // namespace feedrelay
