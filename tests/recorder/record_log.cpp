// record_log DATA_DIRECTORY NAME > FILE
// Turns a stopped controller's log into a file for tests/replica/logs, with what this build makes of each entry.

#include <iostream>

#include "replica/store.h"
#include "support/recorded_log.h"

int main(int count, char** arguments) {
  using namespace hollowmere;
  if (count != 3) return 2;
  const replica::Stored stored = replica::read_directory(arguments[1]).stored;
  std::vector<std::string> entries;
  for (const replica::Entry& entry : stored.entries) {
    if (!entry.data->empty()) entries.push_back(*entry.data);
  }
  std::cout << encode(testing::RecordedLog::of(arguments[2], *stored.snapshot.data, entries));
}
