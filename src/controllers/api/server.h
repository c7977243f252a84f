#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "net/credentials.h"
#include "server/service.h"

namespace hollowmere::api {

struct Settings {
  std::string host = "127.0.0.1";  // an IP address
  std::uint16_t port = 0;          // 0 picks a free one
  unsigned threads = 0;            // for connections, and as many for large bodies and replies; 0 fits the cores
  std::string token;               // may do everything; not empty
  std::string read_token;          // may only read; empty if there is none
  std::optional<net::Credentials> credentials;  // if they have a certificate, the server speaks TLS alone
  Micros timeout = 30 * kSecond;                // for a client that stalls in the middle of a request or an answer

  [[nodiscard]] std::vector<net::Certificate> certificates() const {
    return credentials ? credentials->in_use() : std::vector<net::Certificate>();
  }
};

// The HTTP API and the live page of one controller. It serves from its construction to its destruction.
// The service outlives it, and may go on calling back afterwards: those replies are dropped.
class Server {
 public:
  // Calls service.on_events. Throws InputError if it cannot listen.
  Server(server::Service& service, const Settings& settings);
  ~Server();
  Server(const Server&) = delete;
  Server& operator=(const Server&) = delete;

  [[nodiscard]] std::uint16_t port() const { return port_; }
  // In place of those of the settings. From any thread.
  void set_tokens(std::string token, std::string read_token);

 private:
  class Parts;
  std::unique_ptr<Parts> parts_;
  std::uint16_t port_;
};

}  // namespace hollowmere::api
