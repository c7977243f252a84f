#pragma once

#include <string>

#include "agent_host/payload_socket.h"
#include "net/contact.h"

namespace hollowmere::self_timing {

// A socket for real frames on loopback, with keys of its own.
struct WireEnd {
  WireEnd() { socket.open(keys, contact); }

  void meet(WireEnd& other) {
    socket.set_neighbours({other.contact});
    other.socket.set_neighbours({contact});
  }

  net::Loop loop;
  net::KeyPair keys;
  agent_host::PayloadSocket socket{loop, {"127.0.0.1", 0}};
  std::string contact = net::Contact{{"127.0.0.1", socket.port()}, socket.port(), keys.public_key()}.text();
};

}  // namespace hollowmere::self_timing
