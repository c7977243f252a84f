#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <mutex>
#include <string>
#include <string_view>

#include "server/service.h"

namespace hollowmere::api {

// Each may do all that those before it may.
enum class Access : std::uint8_t { anyone, read, full, admin };

// Every named token begins with it.
inline constexpr std::string_view kTokenPrefix = "hm_";

// Tells who sent a request: by the controller's two token files, or by the ledger's named tokens. For any thread.
class Gate {
 public:
  using Flag = std::shared_ptr<std::atomic<bool>>;

  struct Caller {
    Access access = Access::anyone;
    std::string name;
    bool may_be_new = false;     // it has a named token that this controller does not know, or not yet
    std::uint64_t token = 0;     // Token::key, of a named one
    ledger::AccessPtr known_to;  // which had it
    Flag is_replaced;            // of a file's token
    bool is_suspended = false;   // with `may_be_new`: a restore has brought its token back (ledger/suspension.h)
  };

  explicit Gate(const server::Service& service) : service_(service) {}

  // An empty one matches nothing.
  void set_file_tokens(std::string token, std::string read_token);
  [[nodiscard]] Caller identify(std::string_view authorization) const;
  // A controller that lags may know a token that is revoked, so this is asked again whenever it has caught up.
  [[nodiscard]] bool is_revoked(const Caller& caller) const;

 private:
  struct FileToken {
    std::string secret;
    Flag is_replaced = std::make_shared<std::atomic<bool>>(false);

    void replace(std::string next);
  };

  const server::Service& service_;
  mutable std::mutex mutex_;
  FileToken token_;
  FileToken read_token_;
};

}  // namespace hollowmere::api
