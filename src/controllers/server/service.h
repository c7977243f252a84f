#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "controller/request.h"

namespace hollowmere::server {

// A running controller, as the HTTP API sees it. Every call is safe from any thread.
class Service {
 public:
  virtual ~Service() = default;

  // `done` is called once, on one of the controller's threads, so it should only hand the reply on.
  virtual void call(controller::Request request, std::function<void(controller::Reply)> done) = 0;

  // Asked before a put is parsed. If it is false, the put would wait too long, and is counted as turned away.
  [[nodiscard]] virtual bool takes_put() = 0;
  // Whether a proposal has lately taken longer than a repair can spare.
  [[nodiscard]] virtual bool is_log_slow() const = 0;

  // The newest plant that this controller has applied, for reading specs and writing events. Null before the first.
  [[nodiscard]] virtual PlantPtr plant() const = 0;

  // The same for the tokens and the revoked keys. A reply comes after the change that it tells of.
  [[nodiscard]] virtual ledger::AccessPtr access() const = 0;

  // Up to `most` revisions after `after`, in order; nothing if the kept history does not reach back to it.
  [[nodiscard]] virtual std::optional<std::vector<ChainPtr>> events(Revision after, std::size_t most) const = 0;

  // `wake` is called, on one of the controller's threads, whenever there are new events. Set before the first call.
  virtual void on_events(std::function<void()> wake) = 0;

  // What `init --backup` reads. It takes a while on a large plant.
  [[nodiscard]] virtual std::string backup(const ledger::Tables& tables, Micros wall_us) const = 0;

  // The state of this member's log, with the reason for a quarantine. It is answered however busy the controller is.
  [[nodiscard]] virtual replica::Status status() const = 0;
};

}  // namespace hollowmere::server
