// The CSV file of `grant --import`, the rights of an amendment, and the parts in which a large one travels.
#include "core/security/rights.h"
#include "operations/grants/rights_sheet.h"
#include "transport/connection/connection_frames.h"
#include "transport/connection/frame_assembler.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace feedrelay;
  const std::string_view text(reinterpret_cast<const char*>(data), size);
  if (const Result<RightsSheet> sheet = parse_rights_sheet(text, {.date_order = DateOrder::kMonthFirst})) {
    for (const SheetHolder& holder : sheet->holders)
      FEEDRELAY_CHECK(validate_name(holder.name) && !holder.windows.empty() && (holder.region || holder.venue));
  }
  if (const std::optional<Rights> rights = decode_rights({data, size}); rights && size <= kMaxRightsBytes)
    FEEDRELAY_CHECK(decode_rights(encode_rights(*rights).value()) == rights);
  static FrameAssembler assembler;
  if (const std::optional<FramePart> part = decode_message<FramePart>({data, size})) assembler.add_part(*part);
  return 0;
}
