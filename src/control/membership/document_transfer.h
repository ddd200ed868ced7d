// Copies a text that exceeds a message to a peer that has learned its digest. The receiver drives the transfer.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "control/membership/membership_messages.h"

namespace feedrelay {

class Document {
 public:
  explicit Document(std::string text = {});

  uint64_t get_digest() const { return digest_; }
  // Returns the messages to send: none if `request` is for another version.
  std::vector<Buffer> answer_request(const DocumentRequest& request) const;

 private:
  std::string text_;
  uint64_t digest_;
};

class DocumentFetcher {
 public:
  // Starts to fetch that version, unless it is the one that was last set.
  void set_digest(uint64_t digest);
  // Returns the text once, when it is complete.
  std::optional<std::string> receive_part(const DocumentPart& part);
  // Returns a request if one is due.
  std::optional<DocumentRequest> poll(Instant now);
  Instant get_deadline() const { return request_time_; }

 private:
  uint16_t find_first_missing_index() const;

  std::optional<uint64_t> digest_;
  std::map<uint16_t, std::string> parts_;
  size_t requested_end_ = 0;
  Instant request_time_ = kNever;  // kNever: nothing is being fetched.
};

}  // namespace feedrelay
