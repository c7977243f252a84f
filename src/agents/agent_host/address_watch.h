#pragma once

#include <string>
#include <vector>

#include "base/time.h"
#include "net/address.h"

namespace hollowmere::agent_host {

// Notices when the machine loses the address that the agent has told its neighbours, as with a new lease from DHCP.
// The agent would otherwise reach the controllers again, while its neighbours went on sending to the old address.
class AddressWatch {
 public:
  // `advertised` is the IP address and port that net::address_to_advertise() has made of `host` and `controllers`.
  AddressWatch(const std::string& advertised, std::string host, std::vector<net::Address> controllers);

  void note_controller_heard() { is_heard_ = true; }
  // Whether that address has gone, and a controller has answered at another. An agent that started afresh without one
  // would drop its grants, and get none back. It looks only once a second.
  bool has_moved(Micros now);

 private:
  net::Address advertised_;
  std::string host_;
  std::vector<net::Address> controllers_;
  Micros next_look_ = 0;
  bool is_gone_ = false;
  bool is_heard_ = false;  // a controller, since the last look
};

}  // namespace hollowmere::agent_host
