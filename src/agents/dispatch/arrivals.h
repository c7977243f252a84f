#pragma once

#include <string_view>

#include "dispatch/dispatcher.h"
#include "wire/inbox.h"
#include "wire/parcel.h"
#include "wire/traffic.h"

namespace hollowmere::carrier {

// Checks the neighbours' parcels against the table, and gives the dispatcher each message that is whole or given up.
class Arrivals {
 public:
  Arrivals(const Dispatcher::Parts& parts, Dispatcher& dispatcher, Traffic& traffic, Host& host, Network& network)
      : parts_(parts), dispatcher_(dispatcher), traffic_(traffic), network_(network), inbox_(host) {}

  // Tells the network where the flow's messages will come in. Call it again when the neighbours have changed.
  void expect(const Flow& flow);
  // It came at that plant time. Returns whether it ends a message that came in time, but has been read too late.
  // Throws DecodeError if it does not fit the table.
  bool take(std::string_view from, const Parcel& parcel, Micros came_us);
  // As Carrier's call of the same name.
  void on_overflow();
  void sweep();
  // After a step of the clock.
  void restart() { inbox_.clear(); }

 private:
  Inbox::Messages messages_ended_by(const Flow& flow, const Parcel& parcel);

  Dispatcher::Parts parts_;
  Table& table_ = parts_.table;
  Dispatcher& dispatcher_;
  Traffic& traffic_;
  Network& network_;
  Inbox inbox_;
  Micros overflow_us_ = -kNever;  // the plant time of the last
};

}  // namespace hollowmere::carrier
