// Records when a region's feeds were on air, and decides which of them are off air or have failed.
//
// A feed is off air only if the ledger has no packet of it, or has a declaration of the end after the last packet: by
// its active publisher, or by every publisher of the match. What an ingest or a gateway has forgotten therefore never
// ends an outage.
#pragma once

#include <map>
#include <set>
#include <string>

#include "operations/records/config_times.h"
#include "operations/records/event_writer.h"
#include "operations/records/publisher_roster.h"
#include "operations/records/record_messages.h"

namespace feedrelay {

class FeedRecorder {
 public:
  struct Condition {
    EventKind kind = EventKind::kNone;
    WallTime start;
    bool is_unknown = false;  // The feed's ingests may yet be heard.
    // Further events of the feed, with their starts.
    std::optional<WallTime> standby_loss_time{};
    std::optional<WallTime> backlog_time{};
    // Of kOffAir, as in Record.
    WallTime final_time{};
    WallTime decided_time{};
  };

  FeedRecorder(Ledger& ledger, LedgerEventWriter& writer, std::string region)
      : ledger_(ledger), writer_(writer), region_(std::move(region)) {}

  void receive_inputs(Instant now, const FeedInputs& message);
  // Every gateway calls it several times a second. It records the feeds that a reload removes, and those that return.
  void review_config(const ClockReading& time, const NetworkConfig& config);
  // True if some region's leader records `feed`, and no gateway has removed it.
  bool is_recorded(const std::string& feed, WallTime now) const;
  bool is_removed(const std::string& feed) const;
  // A report needs final totals up to `time`.
  void request_final_time(WallTime time) { requested_final_time_ = time; }
  // The leader calls it several times a second. Returns the conditions of its region's feeds. This gateway has been
  // listening since `listen_time`. A venue is unreachable after `venue_timeout`.
  std::map<std::string, Condition> review(const ClockReading& time, const NetworkConfig& config,
                                          const ConfigTimes& config_times, Instant listen_time, Duration venue_timeout);

 private:
  struct HeardInput {
    FeedInput input;
    Instant heard_time;
    Instant send_time = kLongAgo;  // On the ingest's clock.
  };
  struct AnnouncedFeed {
    Instant first_heard_time;
    Instant heard_time;
  };
  struct RecordedFeed {
    FeedConfig config;
    Instant config_time;
  };
  struct Ingest {
    Instant heard_time = kLongAgo;
    std::map<std::pair<uint32_t, uint64_t>, HeardInput> inputs;  // By feed hash and run.
    std::map<std::string, AnnouncedFeed> feeds;
    // From another gateway's configuration.
    std::string venue;
    Instant first_announcement_time = kLongAgo;
    Instant announcement_time = kLongAgo;
  };
  struct RecordedIngest {
    std::string name;
    std::string venue;
    Instant config_time;
    bool is_observable = true;  // False if the gateway that passes on its inputs is silent itself.
  };
  struct History {
    // The latest ends of the feed's records, or zero.
    WallTime on_air_end;
    WallTime declaration_time;
    WallTime off_air_end;
    WallTime failure_end;
    WallTime removal_time;
    WallTime restoration_time;
    WallTime first_off_air_start = WallTime::max();
    WallTime final_time;                  // The latest Record::get_final_time.
    bool has_off_air_ended = false;       // The record with off_air_end is final.
    std::optional<Record> on_air_record;  // This gateway's own, of the publisher `run_id`.
    uint64_t run_id = 0;
    Instant publisher_time = kLongAgo;  // When an ingest last had a publisher that had sent packets.

    bool is_off_air() const;
    bool is_removed() const { return removal_time > restoration_time; }
    // Up to when the current break is recorded, or zero.
    WallTime get_break_end() const;
  };

  // This region's ingests of `config`, and those that a reload has added only at another gateway.
  std::vector<RecordedIngest> collect_ingests(Instant now, const NetworkConfig& config,
                                              const ConfigTimes& config_times) const;
  // The feeds of `config`, and those that a reload has added only at other nodes. By name.
  std::map<std::string, RecordedFeed> collect_feeds(const NetworkConfig& config, const ConfigTimes& config_times,
                                                    const std::vector<RecordedIngest>& ingests);
  // By feed hash.
  std::map<uint32_t, std::vector<FeedInput>> collect_archive_inputs(Instant now, const NetworkConfig& config) const;
  void note_record(const Record& record);
  void record_packets(const ClockReading& time, const std::string& feed, const PublisherActivity& activity);
  void record_unheard_start(const ClockReading& time, const FeedConfig& feed, const std::vector<FeedInput>& inputs,
                            Duration delay);
  void record_segments(const ClockReading& time, const std::string& feed, const FeedInput& input);
  void record_end(const ClockReading& time, const std::string& feed, const PublisherActivity& activity);
  void record_last_exit(const std::string& feed);
  Condition create_off_air_condition(const ClockReading& time, const FeedConfig& feed, WallTime start,
                                     Instant listen_time, Instant venue_time) const;
  void write_moment(EventKind kind, const std::string& feed, WallTime time);
  // Returns the best state of the publishers that have not ended the feed.
  PublisherState record_inputs(const ClockReading& time, const std::string& feed, std::vector<FeedInput> inputs);

  Ledger& ledger_;
  LedgerEventWriter& writer_;
  std::string region_;
  PublisherRoster roster_{writer_};
  std::set<std::string> configured_feeds_;  // At the last review.
  std::map<std::string, Ingest> ingests_;   // And archives.
  std::map<std::string, History> histories_;
  std::map<std::string, Instant> unreachable_times_;  // By venue: when none of its ingests was last heard.
  Instant review_time_ = kLongAgo;
  Instant first_review_time_;  // Of the current series of reviews.
  WallTime requested_final_time_;
  uint64_t applied_change_ = 0;
  bool has_reviewed_config_ = false;
};

}  // namespace feedrelay
