#include "agent_host/address_watch.h"

#include <algorithm>
#include <utility>

#include "base/log.h"
#include "net/own_address.h"

namespace hollowmere::agent_host {

AddressWatch::AddressWatch(const std::string& advertised, std::string host, std::vector<net::Address> controllers)
    : advertised_(net::parse_address(advertised, 0)), host_(std::move(host)), controllers_(std::move(controllers)) {
  // Loopback stays, and the outer address of a router that translates addresses was never this machine's.
  if (advertised_.loopback() || !net::is_own_address(advertised_.host)) next_look_ = kNever;
  if (advertised_.loopback() && !std::ranges::all_of(controllers_, &net::Address::loopback)) {
    log(Level::warning, "address_is_loopback",
        {{"address", advertised}, {"cause", "agents on other machines cannot reach it; see --listen and --advertise"}});
  }
}

bool AddressWatch::has_moved(Micros now) {
  if (now < next_look_) return false;
  next_look_ = now + kSecond;
  const bool was_gone = std::exchange(is_gone_, !net::is_own_address(advertised_.host));
  if (is_gone_ && !was_gone) {
    log(Level::warning, "address_gone",
        {{"address", advertised_.text()},
         {"cause", "this machine no longer has the address that its neighbours send to; see --listen"}});
  }
  return std::exchange(is_heard_, false) && was_gone && is_gone_ && net::has_address_to_advertise(host_, controllers_);
}

}  // namespace hollowmere::agent_host
