#pragma once

#include <atomic>
#include <boost/json/object.hpp>
#include <fstream>
#include <mutex>
#include <string>

#include "base/wall_clock.h"
#include "client/client.h"
#include "model/chain.h"

namespace hollowmere::lab {

// What a replay asked and was told, in the format of tests/faults/checker/record.py. Any thread may add to it.
class Record {
 public:
  // Throws InputError.
  explicit Record(const std::string& path);

  void begin(const Plant& plant, std::size_t controllers, const boost::json::value& ledger);
  // Gives the number of a stream that starts after that revision.
  std::size_t watch(std::size_t controller, Revision after);
  void event(std::size_t stream, const boost::json::value& status);
  // Sends the request, and notes all its attempts as one call. Without a record it only sends.
  static void send(Record* record, client::Client& client, const client::Request& request, client::Client::Done done);
  // Throws InputError unless all has been written.
  void end();

 private:
  [[nodiscard]] double now() const { return static_cast<double>(monotonic_now() + unix_offset_us_) / kSecond; }
  void add(const boost::json::object& entry);

  Micros unix_offset_us_ = wall_now_us() - monotonic_now();
  std::atomic<std::size_t> numbers_ = 0;  // of calls and streams
  std::string path_;
  std::mutex mutex_;
  std::ofstream file_;
};

}  // namespace hollowmere::lab
