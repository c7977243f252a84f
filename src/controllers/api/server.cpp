#include "api/server.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <mutex>

#include "api/activity.h"
#include "api/counts.h"
#include "api/feed.h"
#include "api/pages.h"
#include "api/routes.h"
#include "api/survey.h"
#include "base/check.h"
#include "base/error.h"
#include "base/machine.h"
#include "format/text.h"

namespace hollowmere::api {
namespace {

// A body above this is parsed on the pool.
constexpr std::size_t kLightBodyBytes = 16 << 10;
// Heavy calls in progress share this much. Each counts its body, and a flat amount for what it builds.
constexpr std::size_t kHeavyBytes = 256 << 20;
constexpr std::size_t kHeavyCallBytes = 512 << 10;

constexpr std::size_t kHugeCalls = 16;
constexpr unsigned kHugeThreads = 4;
constexpr std::size_t kNewTokenChecks = 2'000;  // a tenth of the requests that may wait at a controller
constexpr std::size_t kMaxMessageBytes = 256;
constexpr Micros kCheckTokenEvery = 500 * kMillisecond;
constexpr const char* kNoPlace = "too many large requests are in progress; try again";

// An amount that calls in progress share.
class Budget {
 public:
  explicit Budget(std::size_t limit) : limit_(limit) {}

  // Holds the amount until it is destroyed, even if that is after the budget. Null if there is no room.
  std::shared_ptr<void> take(std::size_t amount) {
    const bool fits = (*used_ += amount) <= limit_;
    const std::shared_ptr<void> ticket(used_.get(), [used = used_, amount](void*) { *used -= amount; });
    return fits ? ticket : nullptr;
  }

 private:
  std::size_t limit_;
  std::shared_ptr<std::atomic<std::size_t>> used_ = std::make_shared<std::atomic<std::size_t>>(0);
};

// The places and threads of large calls. Tokens that may only read have a set of their own, so they can keep no
// operator out. Large questions must not keep changes and metrics out either, so they have their own bytes.
struct Places {
  Budget heavy_bytes{kHeavyBytes};
  Budget search_bytes{kHeavyBytes};
  Budget huge_calls{kHugeCalls};
  Budget searches{kHugeCalls};
  ExecutorPtr huge_lane = std::make_shared<Executor>("api-huge", kHugeThreads, Priority::background);
  ExecutorPtr search_lane = std::make_shared<Executor>("api-search", kHugeThreads, Priority::background);

  std::shared_ptr<void> take_bytes(Weight weight, std::size_t of_body) {
    return (weight == Weight::search ? search_bytes : heavy_bytes).take(of_body + kHeavyCallBytes);
  }

  // For a call whose body has come. One is null if there is no room.
  std::vector<std::shared_ptr<void>> take_all(Weight weight, std::size_t of_body) {
    std::vector<std::shared_ptr<void>> tickets{take_bytes(weight, of_body)};
    if (weight >= Weight::huge) tickets.push_back((weight == Weight::search ? searches : huge_calls).take(1));
    return tickets;
  }
};

// What a client says of its change. Every status that the change makes repeats it, so it is short.
std::string message_in(const Target& target) {
  const std::string_view message = target.text("message").value_or("");
  if (message.size() > kMaxMessageBytes)
    throw InputError(fmt::format("message: has {} bytes, and may have {}", message.size(), kMaxMessageBytes),
                     "message");
  if (format::find_bad_utf8(message) != std::string_view::npos) throw InputError("message: is not UTF-8", "message");
  return std::string(message);
}

// Some HTTP libraries send an empty object with every call that may have a body.
bool says_nothing(std::string body) {
  std::erase_if(body, absl::ascii_isspace);
  return body.empty() || body == "{}";
}

// A server that stops waits for its running tasks, so it first tells the long ones to give up.
class LongJobs {
 public:
  job_pool::ProgressPtr add() {
    auto progress = std::make_shared<job_pool::Progress>();
    const std::lock_guard lock(mutex_);
    // Only when it is full, so that a call's share of this stays constant.
    if (jobs_.size() == jobs_.capacity()) {
      std::erase_if(jobs_, [](const auto& job) { return job.expired(); });
      jobs_.reserve(2 * jobs_.size());
    }
    jobs_.emplace_back(progress);
    return progress;
  }

  void abandon_all() {
    const std::lock_guard lock(mutex_);
    for (const auto& job : jobs_) {
      if (const job_pool::ProgressPtr progress = job.lock()) progress->abandoned = true;
    }
  }

 private:
  std::mutex mutex_;
  std::vector<std::weak_ptr<job_pool::Progress>> jobs_;
};

// A loop takes about 40,000 requests a second, and each further one is one more for the controller to wake.
unsigned thread_count(const Settings& settings) {
  return settings.threads > 0 ? settings.threads : std::clamp<unsigned>(usable_cores() / 8, 1, 4);
}

std::vector<ExecutorPtr> make_loops(unsigned count) {
  std::vector<ExecutorPtr> loops(count);
  for (ExecutorPtr& loop : loops) loop = std::make_shared<Executor>("api-loop", 1);
  return loops;
}

}  // namespace

class Server::Parts : public http::Handler {
 public:
  Parts(server::Service& service, const Settings& settings)
      : settings_(settings),
        loops_(make_loops(thread_count(settings))),
        pool_(std::make_shared<Executor>("api-pool", std::max(2U, thread_count(settings)), Priority::lower)),
        gate_(service),
        feed_(service, gate_, tally_),
        context_{service, pool_, tally_, feed_, pages_, surveys_, counts_, activity_, gate_, settings_} {
    set_tokens(settings.token, settings.read_token);
    tidy();
    watch_counts(context_);
  }

  ~Parts() override {
    listener_.reset();
    // An abandoned job's result means nothing, so the loops must be past sending it.
    for (const ExecutorPtr& loop : loops_) loop->halt();
    long_jobs_.abandon_all();
    std::vector<ExecutorPtr> all = feed_.executors();
    all.insert(all.end(), loops_.begin(), loops_.end());
    all.insert(all.end(), {pool_, for_readers_.huge_lane, for_readers_.search_lane, for_others_.huge_lane,
                           for_others_.search_lane});
    for (const ExecutorPtr& executor : all) executor->halt();
    for (const ExecutorPtr& executor : all) executor->stop();
  }

  std::uint16_t listen() { return listener_.emplace(settings_, loops_, *this).port(); }

  void set_tokens(std::string token, std::string read_token) {
    gate_.set_file_tokens(std::move(token), std::move(read_token));
  }

  std::optional<http::Verdict> on_head(http::Request request, http::Exchange exchange) override {
    Gate::Caller caller = gate_.identify(request.authorization);
    if (!caller.may_be_new || request.target.starts_with("/healthz"))
      return screen(std::move(request), std::move(exchange), std::move(caller));
    // Another controller may have just made the token, so this one catches up before it says no.
    const std::shared_ptr<void> ticket = new_tokens_.take(1);
    if (!ticket) return turn_away({Reason::busy, "too many unknown tokens are being checked; try again"});
    context_.service.call(controller::ReadRevision{}, [=, this](const controller::Reply& reply) {
      exchange.loop()->post([=, this, ticket = ticket, refusal = reply.refusal] {
        const Gate::Caller known = gate_.identify(request.authorization);
        // The controllers usually confirm it within a second, so its client should try again.
        if (known.is_suspended)
          return exchange.resume(turn_away(
              {Reason::timed_out, "this token is suspended since a restore; if that lasts, an admin must confirm it"}));
        if (!known.may_be_new || !refusal) return exchange.resume(screen(request, exchange, known));
        exchange.resume(turn_away({refusal->reason, "this controller cannot tell yet whether the token is valid"}));
      });
    });
    return std::nullopt;
  }

  http::Response on_fault(unsigned status, std::string message) override {
    return turn_away({status == 413 ? Reason::too_large : Reason::bad_input, std::move(message)});
  }

  // Retries that ignore Retry-After can fill the network, and leave no room on it for the log.
  [[nodiscard]] Micros pause_after_busy() const override { return context_.service.is_log_slow() ? kSecond : 0; }

 private:
  // What is cached keeps old statuses alive, so it goes once nobody asks for it.
  void tidy() {
    constexpr Micros kKeptUnused = 60 * kSecond;
    pages_.forget(monotonic_now() - kKeptUnused);
    surveys_.forget(monotonic_now() - kKeptUnused);
    pool_->post_after(kKeptUnused / 4, [this] { tidy(); });
  }

  http::Verdict screen(http::Request request, http::Exchange exchange, Gate::Caller caller) {
    try {
      Target target(request.target);
      const auto route = std::ranges::find_if(
          routes(), [&](const Route& one) { return one.method == request.method && target.matches(one.path); });
      const bool found = route != routes().end();
      if (caller.access == Access::anyone && (!found || route->access != Access::anyone)) {
        return turn_away({Reason::unauthorized, "send a valid token as Authorization: Bearer TOKEN"});
      }
      if (!found) return no_such_call(request, target);
      if (caller.access < route->access) {
        return turn_away({Reason::forbidden, caller.access == Access::read ? "this token may only read"
                                                                           : "this call needs an admin's token"});
      }
      target.refuse_parameters_but(route->parameters);
      const auto call = std::make_shared<Call>(context_, std::move(request), std::move(target), std::move(exchange));
      if (route->changes())
        call->author = std::make_shared<const Author>(Author{caller.name, message_in(call->target)});
      call->caller = std::move(caller);
      return welcome(*route, call);
    } catch (const InputError& error) {
      return turn_away({.reason = Reason::bad_input, .message = error.what(), .field = error.field()});
    }
  }

  http::Response turn_away(const Refusal& refusal, std::optional<unsigned> status = {}) {
    http::Response response = error_response(refusal);
    response.status = status.value_or(response.status);
    response.body += '\n';
    ++tally_.answers.at(response.status);
    return response;
  }

  http::Response no_such_call(const http::Request& request, const Target& target) {
    std::vector<std::string_view> methods;
    for (const Route& route : routes()) {
      if (!target.matches(route.path)) continue;
      methods.push_back(route.method);
      if (route.method == "GET") methods.emplace_back("HEAD");
    }
    if (methods.empty()) {
      return turn_away({Reason::not_found, fmt::format("there is no call {}; /v1/openapi.json lists them all",
                                                       format::quote(request.target))});
    }
    const std::string allowed = fmt::to_string(fmt::join(methods, ", "));
    http::Response response = turn_away({Reason::bad_input, "this path takes only " + allowed}, 405);
    response.headers.emplace_back("Allow", allowed);
    return response;
  }

  http::Verdict welcome(const Route& route, const CallPtr& call) {
    call->id = call->target.placeholder(route.path);
    call->changes = route.changes() && !call->target.flag("dry_run");
    // A body that the call does not take is read too, so that the answer can say what is wrong with it.
    const std::size_t limit = std::max(route.body_limit, kLightBodyBytes);
    const std::size_t most_bytes = std::min(call->request.content_length.value_or(limit), limit);
    // A client may stall in its body, so until that has come the call holds only the memory for it.
    if (most_bytes > kLightBodyBytes &&
        !call->tickets.emplace_back(places_of(*call).take_bytes(route.weight, most_bytes)))
      return turn_away({Reason::busy, kNoPlace});
    if (route.reports_progress) call->progress = long_jobs_.add();
    if (!call->tickets.empty() || call->progress) watch_token(call);
    return http::Welcome{limit, [this, &route, call](std::string body) { begin(route, *call, std::move(body)); },
                         call->progress, call->changes};
  }

  void begin(const Route& route, Call& call, std::string body) {
    call.has_body = true;
    call.tickets.clear();
    if (call.turn_away_if_revoked()) return;
    if (route.body_limit == 0 && !says_nothing(body))
      return call.refuse(Reason::bad_input, "this call takes no body; its options go into the query");
    call.body = std::move(body);
    if (route.weight == Weight::light && call.body.size() <= kLightBodyBytes) return call.run(route.handle);
    Places& places = places_of(call);
    call.tickets = places.take_all(route.weight, call.body.size());
    if (std::ranges::count(call.tickets, nullptr) > 0) return call.refuse(Reason::busy, kNoPlace);
    call.executor = route.weight == Weight::search ? places.search_lane
                    : route.weight == Weight::huge ? places.huge_lane
                                                   : pool_;
    call.post(route.handle);
  }

  Places& places_of(const Call& call) { return call.caller.access <= Access::read ? for_readers_ : for_others_; }

  // Ends a stalled body or a long question once its token is revoked. The ledger does that for a change.
  void watch_token(const CallPtr& watched) {
    watched->exchange.loop()->post_after(kCheckTokenEvery, [this, weak = std::weak_ptr(watched)] {
      const CallPtr call = weak.lock();
      if (!call) return;
      if (!gate_.is_revoked(call->caller)) return watch_token(call);
      if (!call->has_body) call->exchange.respond_early(turn_away({Reason::unauthorized, "this token is revoked"}));
      if (call->progress && !call->changes) call->progress->abandoned = true;
    });
  }

  const Settings settings_;
  LongJobs long_jobs_;
  Budget new_tokens_{kNewTokenChecks};
  const std::vector<ExecutorPtr> loops_;
  const ExecutorPtr pool_;
  Places for_readers_;
  Places for_others_;
  Tally tally_;
  Gate gate_;
  Feed feed_;
  Pages pages_;
  Surveys surveys_;
  CountsCache counts_;
  Activity activity_;
  const Context context_;
  std::optional<http::Listener> listener_;
};

Server::Server(server::Service& service, const Settings& settings)
    : parts_(std::make_unique<Parts>(service, settings)), port_(parts_->listen()) {
  CHECK(!settings.token.empty());
}

Server::~Server() = default;

void Server::set_tokens(std::string token, std::string read_token) {
  parts_->set_tokens(std::move(token), std::move(read_token));
}

}  // namespace hollowmere::api
