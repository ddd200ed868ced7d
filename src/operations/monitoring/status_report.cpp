#include "operations/monitoring/status_report.h"

#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

#include <nlohmann/json.hpp>

namespace feedrelay {
namespace {

using prometheus::MetricType;
using Labels = std::map<std::string, std::string>;
using MetricFamilies = std::map<std::string, prometheus::MetricFamily>;

// Prometheus rejects a whole scrape for one label that is not UTF-8.
std::string replace_invalid_utf8(const std::string& text) { return nlohmann::json::parse(format_json_text(text)); }

void add_metric(MetricFamilies& families, const std::string& name, std::string_view help, MetricType type,
                const Labels& labels, double value) {
  auto& family = families.try_emplace(name, prometheus::MetricFamily{name, std::string(help), type}).first->second;
  prometheus::ClientMetric& metric = family.metric.emplace_back();
  for (const auto& [label, text] : labels) metric.label.push_back({label, text});
  (type == MetricType::Counter ? metric.counter.value : metric.gauge.value) = value;
}

}  // namespace

struct StatusReport::State {
  nlohmann::json document = nlohmann::json::object();
  MetricFamilies families;
  std::vector<std::string> problems;
};

nlohmann::json& StatusSection::get_object() const {
  return report_->state_->document[nlohmann::json::json_pointer(json_pointer_)];
}

StatusSection StatusSection::add_section(const std::string& key) const {
  get_object().emplace(key, nlohmann::json::object());
  StatusSection section = *this;
  section.json_pointer_ += "/" + key;
  section.metric_prefix_ += "_" + key;
  return section;
}

StatusSection StatusSection::add_item(const std::string& label, const std::string& name) const {
  nlohmann::json& items = get_object()[label + "s"];
  StatusSection section = *this;
  section.json_pointer_ += "/" + label + "s/" + std::to_string(items.size());
  section.metric_prefix_ += "_" + label;
  section.labels_[label] = replace_invalid_utf8(name);
  items.push_back({{"name", name}});
  return section;
}

void StatusSection::add_counter(const std::string& key, std::string_view help, uint64_t value) const {
  get_object()[key] = value;
  add_metric(report_->state_->families, metric_prefix_ + "_" + key + "_total", help, MetricType::Counter, labels_,
             static_cast<double>(value));
}

void StatusSection::add_gauge(const std::string& key, std::string_view help, double value) const {
  get_object()[key] = value;
  add_metric(report_->state_->families, metric_prefix_ + "_" + key, help, MetricType::Gauge, labels_, value);
}

void StatusSection::add_flag(const std::string& key, std::string_view help, bool value) const {
  add_gauge(key, help, value ? 1 : 0);
  get_object()[key] = value;
}

void StatusSection::add_state(const std::string& key, std::string_view help, std::string_view value) const {
  StatusSection labelled = *this;
  labelled.labels_[key] = replace_invalid_utf8(std::string(value));
  labelled.add_gauge(key, help, 1);
  add_text(key, value);
}

void StatusSection::add_text(const std::string& key, std::string_view value) const { get_object()[key] = value; }

StatusReport::StatusReport() : state_(std::make_unique<State>()) {}

StatusReport::~StatusReport() = default;

StatusSection StatusReport::get_root() {
  StatusSection root;
  root.report_ = this;
  root.metric_prefix_ = "feedrelay";
  return root;
}

void StatusReport::add_problem(std::string description) { state_->problems.push_back(std::move(description)); }

const std::vector<std::string>& StatusReport::get_problems() const { return state_->problems; }

std::string StatusReport::format_json() const {
  nlohmann::json document = state_->document;
  document["healthy"] = state_->problems.empty();
  document["problems"] = state_->problems;
  return format_json_text(document);
}

std::string StatusReport::format_metrics() const {
  MetricFamilies families = state_->families;
  add_metric(families, "feedrelay_healthy", "Whether /health succeeds.", MetricType::Gauge, {},
             state_->problems.empty() ? 1 : 0);
  add_metric(families, "feedrelay_problems", "Problems that /health lists.", MetricType::Gauge, {},
             static_cast<double>(state_->problems.size()));
  std::vector<prometheus::MetricFamily> family_list;
  family_list.reserve(families.size());
  for (auto& [name, family] : families) family_list.push_back(std::move(family));
  return prometheus::TextSerializer().Serialize(family_list);
}

std::string format_json_text(const nlohmann::json& value) {
  return value.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

}  // namespace feedrelay
