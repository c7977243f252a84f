#pragma once

#include <openssl/bio.h>

#include <memory>
#include <span>
#include <stdexcept>
#include <string>
#include <string_view>

#include "net/credentials.h"

namespace hollowmere::net {

struct TlsError : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// One end of a TLS connection, as a filter of bytes. It has no socket, so any thread can take a step of its handshake.
// It keeps no buffer while it is idle, where Asio's stream keeps 100 KiB.
//
// Each call that has an `input` removes from it what it has used. All throw TlsError.
class Tls {
 public:
  Tls(Credentials::Tls context, bool is_dialer) : context_(std::move(context)), is_dialer_(is_dialer) {}
  Tls(const Tls&) = delete;
  Tls& operator=(const Tls&) = delete;

  // Takes the handshake as far as the input allows, which can take milliseconds. Returns whether it is complete.
  bool shake_hands(std::string_view& input);
  // Returns how much of `room` it has filled, which is nothing only once the input is used up.
  std::size_t decrypt(std::string_view& input, std::span<char> room);
  void encrypt(std::string_view plain);
  // Replaces `bytes` with what the calls so far have left for the far end. After a failure, that says why.
  void take_output(std::string& bytes);

  [[nodiscard]] const Credentials::Tls& context() const { return context_; }
  // Once the handshake is complete.
  [[nodiscard]] const X509& far_certificate() const;
  // Likewise. Only the two ends know it.
  [[nodiscard]] std::string shared_secret() const;

 private:
  static const BIO_METHOD* transport();
  void begin();
  // Runs a call of OpenSSL on the input. False if that needs more.
  template <class Call>
  bool run(std::string_view& input, Call call);

  Credentials::Tls context_;
  bool is_dialer_;
  std::unique_ptr<SSL, void (*)(SSL*)> ssl_{nullptr, nullptr};
  std::string_view input_;  // during a call
  std::string output_;
};

}  // namespace hollowmere::net
