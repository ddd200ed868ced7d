// Delivery reports and replicated records: whatever a peer sends or a file holds, the views can still be rendered.
#include <nlohmann/json.hpp>

#include "archive/storage/segment_format.h"
#include "operations/monitoring/delivery_report.h"
#include "operations/monitoring/delivery_view.h"
#include "operations/monitoring/report_text.h"
#include "operations/records/record_files.h"
#include "operations/records/record_keeper.h"
#include "transport/connection/connection.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace feedrelay;
  static const auto config = std::make_shared<const NetworkConfig>(
      NetworkConfig{.nodes = {{.name = "a", .role = Role::kGateway, .region = "r"},
                              {.name = "b", .role = Role::kGateway, .region = "r"},
                              {.name = "c", .role = Role::kEdge, .region = "r"}},
                    .feeds = {{.name = "f"}}});
  RecordKeeper keeper("a", config, 1, Instant{}, [](const std::string&, const Buffer& message) {
    FEEDRELAY_CHECK(message.size() <= kMaxMessageBytes);
  });
  ClockReading time{Instant{}, WallTime{1'800'000'000s}};
  for (int step = 0; step < 8; ++step, time = {time.now + 1s, time.wall_time + 1s}) {
    keeper.receive_message(time, "c",
                           step == 0 ? encode_message(ReportBatch{{{{}, "h", 0s, Buffer(data, data + size)}}})
                                     : encode_message(Heartbeat{}));
    keeper.receive_message(time, "b", {data, size});
    keeper.receive_message(time, "b", encode_message(ChangeRequest{1}));
    keeper.review(time, {}, false);
  }
  create_delivery_view(*config, keeper.get_ledger(), time.wall_time, true);
  const nlohmann::json report =
      create_delivery_report(*config, keeper.get_ledger().select_records({}), {}, time.wall_time);
  FEEDRELAY_CHECK(!format_report_text(report).empty() && !format_report_csv(report).empty());

  // The same bytes as a file, and as the records in a frame with a valid checksum.
  Ledger ledger;
  decode_records({data, size}, {}, ledger);
  const std::vector<Record> stored =
      decode_frame_body<std::vector<Record>>(Bytes{data, size}).value_or(std::vector<Record>{});
  FEEDRELAY_CHECK(decode_records(encode_records(stored), {}, ledger));
  format_report_text(create_delivery_report(*config, ledger.select_records({}), {}, time.wall_time));
  return 0;
}
