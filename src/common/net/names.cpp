#include "net/names.h"

#include <fmt/format.h>
#include <pthread.h>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <map>
#include <memory>
#include <mutex>
#include <thread>

#include "base/time.h"

namespace hollowmere::net {
namespace {

namespace ip = boost::asio::ip;

// A dead peer is dialled many times a second, by every agent. The name server need not hear of each time.
constexpr Micros kFreshFor = kSecond;

class NameCache : public std::enable_shared_from_this<NameCache> {
 public:
  Lookup get(const std::string& host) {
    const std::lock_guard lock(mutex_);
    Entry& entry = entries_[host];
    if (!entry.lookup.pending && monotonic_now() >= entry.stale_at) {
      // getaddrinfo cannot be cancelled, and a process that is done must not wait for it.
      std::thread([self = shared_from_this(), host] { self->refresh(host); }).detach();
      entry.lookup.pending = true;
    }
    return entry.lookup;
  }

 private:
  struct Entry {
    Lookup lookup;
    Micros stale_at = 0;
  };

  void refresh(const std::string& host) {
    pthread_setname_np(pthread_self(), "lookup");
    boost::asio::io_context context;
    boost::system::error_code error;
    const auto found = ip::tcp::resolver(context).resolve(host, "0", {}, error);

    const std::lock_guard lock(mutex_);
    Entry& entry = entries_[host];
    entry.stale_at = monotonic_now() + kFreshFor;
    entry.lookup.pending = false;
    entry.lookup.failure = error ? fmt::format("cannot find the host {}: {}", host, error.message()) : "";
    if (error) return;
    entry.lookup.addresses.clear();
    for (const auto& result : found) entry.lookup.addresses.push_back(result.endpoint().address());
  }

  std::mutex mutex_;
  std::map<std::string, Entry> entries_;  // hosts come only from this process's options, so there are few
};

}  // namespace

Lookup known_addresses(const std::string& host) {
  if (host == "localhost") return {.addresses = {ip::address_v4::loopback(), ip::address_v6::loopback()}};
  boost::system::error_code is_name;
  const ip::address address = ip::make_address(host, is_name);
  if (!is_name) return {.addresses = {address}};
  static const auto cache = std::make_shared<NameCache>();
  return cache->get(host);
}

}  // namespace hollowmere::net
