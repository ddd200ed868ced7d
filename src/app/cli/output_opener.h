// Opens the outputs of a list, all or none, and reuses those that a site has open already.
#pragma once

#include <filesystem>
#include <memory>
#include <set>

#include "app/cli/output_list.h"
#include "media/common/output.h"

namespace feedrelay {

struct OpenOutput {
  OutputSpec spec;
  Url url;
  std::shared_ptr<Output> output;
  bool has_failed = false;
};

// Whether a new output may be a regular file that has contents.
enum class ExistingFiles : uint8_t { kAllow, kReject };

class OutputOpener {
 public:
  struct Options {
    std::string profile_path;
    std::string events_path;
    std::string list_path;  // Empty without --outputs.
    bool appends_to_files = false;
  };

  explicit OutputOpener(Options options) : options_(std::move(options)) {}

  // An output of `running` is reused if it has the same URL or is the same file, whatever its name. A file that an
  // earlier call has opened is continued. One that has failed is opened again, or else stays as it is. After a failure,
  // no file is created or changed.
  Result<std::vector<OpenOutput>> open_outputs(const OutputList& specs, std::vector<OpenOutput> running,
                                               ExistingFiles existing_files);

 private:
  Result<> open_output(OpenOutput& output, std::span<const OpenOutput> dropped, ExistingFiles existing_files,
                       std::vector<std::filesystem::path>& created_paths) const;

  const Options options_;
  std::set<std::filesystem::path> recording_paths_;
};

}  // namespace feedrelay
