#pragma once

#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "net/connection.h"
#include "server/cuts.h"

namespace hollowmere::server {

// Who the controllers are. It outlives all that is given it.
struct Membership {
  replica::Member self = 0;
  std::vector<net::Address> addresses;
  net::Credentials credentials;
};

// One channel to every other controller, on one loop. It sends on connections that it dials and hears on those that it
// accepts, so two ends never have to agree on which connection is the live one.
//
// While the controllers are restarted with a new list, some still have a replaced member's former entry. Where that
// fails, they try the address that the member gives for itself, if a third controller's list has it too. So a former
// machine that comes back is not dialled once all have the new list.
class Peers {
 public:
  using OnMessage = std::function<void(replica::Member from, std::string_view message)>;

  Peers(net::Loop& loop, net::Channel channel, const Membership& membership, const Cuts& cuts, OnMessage on_message);

  // Dropped if there is no connection.
  void send(replica::Member to, std::string_view message);
  // Dials the peers that are due. Returns when to call it again.
  Micros redial(Micros now);

  // Safe from any thread.
  [[nodiscard]] net::Route route();

 private:
  struct Link {
    net::ConnectionPtr connection;
    bool open = false;
    Micros dialed_at = 0;
    Micros pause = 0;  // between the starts of two attempts
    std::string last_failure;
    std::vector<std::string> list;         // the peer's --controllers, as it last told them
    std::optional<net::Address> borrowed;  // dialled in place of this controller's own entry
  };

  void dial(replica::Member peer, Micros now);
  void on_closed(replica::Member peer, const std::string& why);
  std::optional<replica::Member> introduced(std::string_view frame);
  [[nodiscard]] std::optional<net::Address> vouched_address(replica::Member peer) const;
  void hang_up_on_unvouched();

  net::Loop& loop_;
  net::Channel channel_;
  const Membership& membership_;
  const Cuts& cuts_;
  OnMessage on_message_;
  std::vector<Link> links_;
};

}  // namespace hollowmere::server
