#pragma once

#include <absl/functional/function_ref.h>
#include <bitset>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "dataplane/dataplane.h"

namespace hollowmere::dataplane {

// The datagrams to and from one neighbouring agent, by one route. Each is taken at most once, since a repeated frame
// would spend its slots twice. One that is missed is asked for. Only its frames come again, since keep-alives measure
// the loss.
class Channel {
 public:
  // How often. At the most loss that a healthy link may have, a hundred links then lose 0.013% of the frames.
  static constexpr int kRequests = 3;

  Channel(std::string address, std::uint32_t stream) : address_(std::move(address)), stream_(stream) {}

  [[nodiscard]] const std::string& address() const { return address_; }
  [[nodiscard]] const Route& route() const { return route_; }
  void set_route(const Route& route) { route_ = route; }

  void send(const protocol::Record& record, Micros now);
  // Has what was sent leave at the next poll, and not wait for the tick.
  void hurry() { hurried_ = true; }
  // A neighbour that is behind would read it no sooner, and each further datagram would keep it behind.
  [[nodiscard]] bool hurried(Micros now) const { return hurried_ && now >= far_is_behind_until_; }
  void note_keep_alive(const protocol::KeepAlive& keep_alive, Micros arrived);
  void flush(Micros now, std::vector<Datagram>& out);

  // Returns how many datagrams were skipped before this one. Throws DecodeError.
  std::uint64_t receive(std::string_view bytes, absl::FunctionRef<void(const protocol::Record&)> take);

 private:
  static constexpr std::size_t kWindow = 1024;

  struct Sent {
    std::uint64_t number;
    Micros at;
    std::string bytes;
  };

  struct Gap {
    protocol::Resend request;
    int requests_left = kRequests;
  };

  // Returns whether the record fits in what its ways may send with priority in this tick.
  bool send_reserved(const protocol::Record& record, Micros now);
  std::string next_header();
  void seal_reserved();
  void seal(Micros now);
  void ask_for_gaps(Micros now);
  void resend(const protocol::Resend& request);
  bool is_news(const protocol::Header& header, std::uint64_t& skipped);

  std::string address_;
  Route route_;
  std::uint32_t stream_;
  std::uint64_t number_ = 0;
  std::string frames_;  // these two are the next datagram's records
  std::string others_;
  bool hurried_ = false;
  std::vector<Datagram> sealed_;
  std::string reserved_;  // the records of the next reserved datagram
  std::int64_t reserved_bytes_left_ = 0;
  Micros allowed_at_ = -kNever;  // the tick at which those were allowed
  std::vector<Sent> sent_;       // the recent ones that carried frames, oldest first

  std::uint32_t far_stream_ = 0;
  std::uint64_t far_number_ = 0;  // the greatest so far
  std::bitset<kWindow> seen_;     // by number, modulo the window
  std::vector<Gap> gaps_;
  Micros keep_alive_came_ = kNever;  // the last
  Micros far_is_behind_until_ = -kNever;
};

}  // namespace hollowmere::dataplane
