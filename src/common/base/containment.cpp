#include "base/containment.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/core.h>
#include <atomic>
#include <chrono>
#include <mutex>
#include <stdexcept>
#include <utility>
#include <variant>

#include "base/log.h"

namespace hollowmere {
namespace {

struct Scope {
  std::string chain;
  std::optional<FailedCheck> failure;  // the first, since later ones may only follow from it

  void note(const char* cause) {
    if (!failure) failure = {cause, chain};
  }
};

std::atomic<bool> is_containing = false;
thread_local Scope* scope = nullptr;
thread_local const Supervisor::Look* supervisor = nullptr;

std::mutex failures_mutex;
FailedChecks failures;
std::chrono::steady_clock::time_point logged_at;

// Other exceptions say something of the input or of the machine, and have handlers of their own.
void run_in_scope(absl::FunctionRef<void()> work) try { work(); } catch (const std::logic_error& error) {
  scope->note(error.what());
} catch (const std::bad_optional_access& error) {
  scope->note(error.what());
} catch (const std::bad_variant_access& error) {
  scope->note(error.what());
}

// Agents repeat their reports many times a second, so the same failure is logged only once in a while.
void record(std::string_view what, const FailedCheck& failure) {
  const std::string account =
      fmt::format("{}{}{}: {}", what, failure.chain.empty() ? "" : ", at chain ", failure.chain, failure.cause);
  const auto now = std::chrono::steady_clock::now();
  const std::lock_guard lock(failures_mutex);
  ++failures.count;
  if (std::exchange(failures.latest, account) == account && now < logged_at + std::chrono::seconds(10)) return;
  logged_at = now;
  log(Level::error, "check_failed", {{"in", what}, {"chain", failure.chain}, {"cause", failure.cause}});
}

}  // namespace

void set_containment(bool is_on) { is_containing = is_on; }

std::optional<FailedCheck> contain(std::string_view what, absl::FunctionRef<void()> work) {
  if (!is_containing) {
    work();
    return std::nullopt;
  }
  Scope own;
  const absl::Cleanup leave = [outer = std::exchange(scope, &own)] { scope = outer; };
  run_in_scope(work);
  if (own.failure) record(what, *own.failure);
  return own.failure;
}

void clean_up(absl::FunctionRef<void()> undo) {
  const absl::Cleanup resume = [paused = std::exchange(supervisor, nullptr)] { supervisor = paused; };
  if (scope == nullptr) return undo();
  if (!scope->failure) run_in_scope(undo);
}

void safe_point(std::string_view chain) {
  if (scope != nullptr && scope->failure) leave_contained_work(scope->failure->cause);
  if (scope != nullptr && !chain.empty()) scope->chain = chain;
  if (supervisor != nullptr) (*supervisor)(chain);
}

Supervisor::Supervisor(Look look) : look_(std::move(look)), outer_(std::exchange(supervisor, &look_)) {}

Supervisor::~Supervisor() { supervisor = outer_; }

FailedChecks failed_checks() {
  const std::lock_guard lock(failures_mutex);
  return failures;
}

void leave_contained_work(const std::string& cause) {
  if (scope == nullptr) return;
  scope->note(cause.c_str());
  throw std::logic_error(cause);
}

}  // namespace hollowmere
