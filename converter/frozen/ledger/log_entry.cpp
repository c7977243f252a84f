#include "converter/frozen/ledger/log_entry.h"

#include "converter/frozen/base/codec.h"

namespace frozen::ledger {

LogEntry decode_entry(std::string_view bytes) {
  if (!bytes.starts_with(kEntryMark)) throw DecodeError("an entry of the log has an unknown form");
  return decode<LogEntry>(bytes.substr(1));
}

}  // namespace frozen::ledger
