#pragma once

#include <absl/container/btree_map.h>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "agent/last_stretch.h"
#include "agent/ping.h"
#include "agent/settings.h"
#include "protocol/link_report.h"

namespace hollowmere::agent {

// A hosted device sends no keep-alives, but nearly every camera and PLC answers a ping. So a host pings each of its
// devices along each stretch, whether or not a chain uses that, and reports the stretches as it does its other ways.
//
// Some devices never answer, or only now and then. Nothing is concluded from the silence of a real device until it has
// answered steadily. A stretch that is neither answered nor taken for silent is reported as `starting`. If that is
// for lack of trust, the report says since when it has been pinged in vain.
//
// The trust outlasts the process, so a device that is off when its host starts is missed too.
class DeviceWatch {
 public:
  DeviceWatch(const Settings& settings, dataplane::Dataplane& dataplane)
      : has_real_devices_(settings.has_real_devices), dataplane_(dataplane), remembered_(settings.watched_devices) {}

  // Watches the stretches among these ways from now on, and no others. `links` has the index of each way.
  void watch(std::span<const protocol::WayView> ways, std::span<const LinkIndex> links);
  // Call it at each tick. Adds the pings that are for real devices.
  void tick(const dataplane::Moment& now, std::vector<Ping>& out);
  void on_echo(const Echo& echo, const dataplane::Moment& now);

  // The answer to a knock vouches for results. It vouches for the device only between two answers to pings that are
  // not far apart, since a firewall may have given it.
  void on_knock_answered(const Echo& echo);

  // What the pings say of a watched device, by the local times at which they left.
  struct Contact {
    Micros answered_local = -kNever;  // the latest one that has been answered
    Micros resumed_local = -kNever;   // the latest that was answered after one that was not
  };
  // Nothing if the stretch is not watched, or its device has never answered steadily.
  [[nodiscard]] std::optional<Contact> contact_over(protocol::LinkName stretch) const;

  // Adds a report for each stretch that is not known to work.
  void report(const dataplane::Moment& now, std::vector<protocol::LinkReport>& reports) const;
  // Of the real devices that are watched. One with several stretches is silent only if all of them are.
  [[nodiscard]] Reaches reaches() const;
  // For the operator's log: the stretches whose real devices have come to be watched since the last call.
  std::vector<std::string> take_newly_watched() { return std::exchange(newly_watched_, {}); }
  // All real devices that are watched, if they may be others than at the last call.
  std::optional<std::vector<WatchedDevice>> take_watched();
  // Whether a stretch has changed its state since the last call.
  bool take_news() { return std::exchange(has_news_, false); }

 private:
  struct Stretch {
    std::string parts;  // the ids of its links and switches
    NodeIndex host = 0;
    NodeIndex device = 0;
    hollowmere::Way way;     // these two lead from the host to the device
    ResourceIndex port = 0;  // as the dataplane knows it
    std::uint32_t own_ip = 0;
    std::uint32_t device_ip = 0;
    Micros next_ping_local = -kNever;
    Micros first_ping_local = kNever;        // that was for a real device
    std::int64_t sent = 0;                   // the number of the last ping
    std::int64_t answered = 0;               // that of the latest one that has been answered
    Micros answered_local = -kNever;         // and when that left
    Micros resumed_local = -kNever;          // as in Contact
    Echo knock{.sent_local = -kNever};       // the latest that has been answered
    std::vector<std::int64_t> open_knocks;   // the numbers of those that may yet be answered
    std::optional<std::int64_t> lost_knock;  // that of the latest that was not
    std::int32_t lone_answers = 0;           // in a row: to pings, each after a gap in which knocks were answered
    std::int32_t sent_since_an_answer = 0;
    std::int32_t answers_in_a_row = 0;
    std::int32_t slow_in_a_row = 0;
    std::vector<std::int64_t> losses;  // the numbers of the latest pings that were lost
    bool is_trusted = false;
    bool is_only_remembered = false;  // it has answered an earlier process, and has yet to answer this one
    Micros degraded_until_local = -kNever;
    std::optional<Micros> silent_since_local;
  };

  static std::optional<Micros> start_of_silence(const Stretch& stretch, Micros now_local);
  void ping(protocol::LinkName name, Stretch& stretch, const dataplane::Moment& now, std::vector<Ping>& out);
  void take(Stretch& stretch, const Echo& echo, Micros round_trip_us, const dataplane::Moment& now);

  bool has_real_devices_;
  dataplane::Dataplane& dataplane_;
  absl::btree_map<protocol::LinkName, Stretch> stretches_;
  std::vector<std::string> newly_watched_;
  std::vector<WatchedDevice> remembered_;  // until the first stretches are known
  bool has_other_devices_ = false;
  bool has_news_ = false;
};

}  // namespace hollowmere::agent
