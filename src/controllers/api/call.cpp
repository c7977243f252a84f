#include "api/call.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/json/monotonic_resource.hpp>

#include "api/json.h"
#include "base/containment.h"
#include "base/error.h"
#include "base/log.h"
#include "format/document.h"
#include "format/lines.h"
#include "format/write.h"
#include "ledger/internal_error.h"

namespace hollowmere::api {
namespace {

constexpr std::size_t kPieceBytes = 256 << 10;

// Whether a list of entity tags names the revision. Proxies that compress an answer mark its tag as weak.
bool names_revision(std::string_view tags, Revision revision, bool weak_too) {
  return std::ranges::any_of(split(tags, ','), [&](std::string_view tag) {
    tag = format::trimmed(tag);
    if (weak_too && tag.starts_with("W/")) tag.remove_prefix(2);
    return tag == "*" || tag == fmt::format("\"{}\"", revision) || tag == fmt::to_string(revision);
  });
}

// The controller words its 503 for a change, whose outcome is then unknown.
RefusalPtr unanswered_question(Reason reason) {
  return make_refusal(reason, fmt::format("{}; nothing was changed, so ask again",
                                          reason == Reason::timed_out
                                              ? "no answer came in time"
                                              : "no majority of controllers answers, or this one is catching up"));
}

}  // namespace

unsigned status_of(Reason reason) {
  switch (reason) {
    case Reason::bad_input:
      return 400;
    case Reason::unauthorized:
      return 401;
    case Reason::forbidden:
      return 403;
    case Reason::not_found:
      return 404;
    case Reason::history_gone:
      return 410;
    case Reason::stale_revision:
      return 412;
    case Reason::too_large:
      return 413;
    case Reason::busy:
      return 429;
    case Reason::no_quorum:
    case Reason::timed_out:
      return 503;
    default:
      return 409;
  }
}

void write_error(std::string& out, const Refusal& refusal, const Plant* plant, std::optional<Revision> revision) {
  static const Plant kNoPlant{Layout{}};
  if (ledger::is_internal_error(refusal)) {
    Object(out).add("reason", std::string_view(ledger::kInternalError)).add("message", refusal.message);
    return;
  }
  format::write_refusal(out, refusal, plant != nullptr ? *plant : kNoPlant, revision);
}

void write_chain_error(std::string& out, std::string_view id, const Refusal& refusal, const Plant* plant) {
  write_error(out, refusal, plant);
  Object::reopen(out).add("id", id);
}

http::Response error_response(const Refusal& refusal, const Plant* plant, std::optional<Revision> revision) {
  http::Response response{status_of(refusal.reason)};
  // Without a decision there is no revision to speak of.
  write_error(response.body, refusal, plant, response.status < 429 ? revision : std::nullopt);
  if (response.status >= 429) response.headers.emplace_back("Retry-After", "1");
  if (response.status == 401) response.headers.emplace_back("WWW-Authenticate", "Bearer");
  return response;
}

Call::Call(const Context& context, http::Request request, Target target, http::Exchange exchange)
    : context(context),
      request(std::move(request)),
      target(std::move(target)),
      exchange(std::move(exchange)),
      executor(this->exchange.loop()) {}

const boost::json::value& Call::json() {
  if (!json_)
    json_.emplace(format::parse_json(body, boost::json::make_shared_resource<boost::json::monotonic_resource>()));
  return *json_;
}

void Call::forget_body() {
  if (reading_) return;
  json_.reset();
  std::string().swap(body);
}

void Call::run(const Continuation& step) {
  try {
    if (contain("answering a call", [&] { step(*this); })) refuse(*ledger::internal_error());
  } catch (const InputError& error) {
    const bool too_large = dynamic_cast<const TooLarge*>(&error) != nullptr;
    refuse(
        {.reason = too_large ? Reason::too_large : Reason::bad_input, .message = error.what(), .field = error.field()});
  } catch (const std::exception& error) {
    log(Level::error, "call_failed", {{"method", request.method}, {"target", request.target}, {"cause", error.what()}});
    refuse(*ledger::internal_error());
  }
}

void Call::post(Continuation step) {
  executor->post([self = shared_from_this(), step = std::move(step)] { self->run(step); });
}

void Call::sign(controller::Write& write) {
  write.command.author = author;
  write.command.token = caller.token;
  write.token_replaced = caller.is_replaced;
  if (objection_) write.objection = objection_;
  has_written_ |= !write.dry_run;
}

bool Call::turn_away_if_revoked() {
  if (!context.gate.is_revoked(caller)) return false;
  turn_away_revoked();
  return true;
}

void Call::turn_away_revoked() {
  if (!has_written_) return refuse(Reason::unauthorized, "this token is revoked");
  refuse(Reason::timed_out, "this token was revoked during the call, so the outcome is unknown");
}

bool Call::has_lost_its_token() const { return !has_written_ && context.gate.is_revoked(caller); }

void Call::ask_anyway(controller::Request question, OnReply then) {
  auto* write = std::get_if<controller::Write>(&question);
  const bool had_written = has_written_;
  if (write != nullptr) sign(*write);
  const bool is_logged = write != nullptr && !write->dry_run;
  // The ledger checks a change's token in the log's order. Any other reply can tell of what came after a revocation.
  const bool is_checked = is_logged && !write->wait_running;
  context.service.call(std::move(question), [self = shared_from_this(), then = std::move(then), is_checked,
                                             had_written](auto reply) mutable {
    // Everything moves on, so that the controller's thread frees none of it.
    const ExecutorPtr executor = self->executor;
    executor->post(
        [self = std::move(self), then = std::move(then), reply = std::move(reply), is_checked, had_written]() mutable {
          const bool was_refused = reply.refusal && reply.refusal->reason == Reason::unauthorized;
          if (was_refused && (had_written || !reply.moved.empty())) return self->turn_away_revoked();
          if (!is_checked && !was_refused && self->turn_away_if_revoked()) return;
          if (!self->changes && reply.refusal && status_of(reply.refusal->reason) == 503 &&
              !ledger::is_internal_error(*reply.refusal)) {
            reply.refusal = unanswered_question(reply.refusal->reason);
          }
          self->run([&](Call& call) {
            if (reply.refusal && reply.refusal->reason == Reason::key_reused && call.reads_with_former_cycle()) return;
            if (call.has_written_) call.reading_.reset();
            then(call, reply);
          });
        });
  });
}

void Call::ask(controller::Request question, OnReply then) {
  ask_anyway(std::move(question), [then = std::move(then)](Call& call, controller::Reply& reply) {
    reply.refusal ? call.refuse(*reply.refusal, reply.plant.get(), reply.revision) : then(call, reply);
  });
}

void Call::with_ledger(std::function<void(Call&, const ledger::View&)> then) {
  ask(controller::ReadLedger{}, [then = std::move(then)](Call& call, auto& reply) { then(call, reply.view); });
}

void Call::with_plant(ReadInput step) {
  ask(controller::ReadRevision{}, [step = std::move(step)](Call& call, auto& reply) {
    try {
      call.read_input(step, reply.plant);
    } catch (const InputError& fault) {
      if (!call.reads_as_retry(step, *reply.plant, fault)) throw;
    }
  });
}

void Call::read_input(const ReadInput& step, const PlantPtr& plant) {
  if (changes && request.idempotency_key && !plant->layout().former_cycles_us.empty()) reading_ = Reading{step, plant};
  step(*this, plant);
}

bool Call::can_read(const ReadInput& step, const PlantPtr& plant) try {
  step(*this, plant);
  return true;
} catch (const InputError&) {
  return false;
}

bool Call::reads_as_retry(const ReadInput& step, const Plant& plant, const InputError& fault) {
  if (!changes || !request.idempotency_key) return false;
  objection_ = std::make_shared<const Refusal>(
      Refusal{.reason = Reason::bad_input, .message = fault.what(), .field = fault.field()});
  return (plant.with_removed_parts() && can_read(step, plant.with_removed_parts())) || reads_with_former_cycle();
}

bool Call::reads_with_former_cycle() {
  if (!reading_) return false;
  if (!objection_)
    objection_ = make_refusal(Reason::bad_input, "the plant's cycle_us has changed since the first attempt");
  const PlantPtr& whole = reading_->plant->with_removed_parts();
  Layout layout = (whole ? whole : reading_->plant)->layout();
  while (reading_->cycles_tried < layout.former_cycles_us.size()) {
    layout.timing.cycle_us = layout.former_cycles_us[reading_->cycles_tried++];
    if (can_read(reading_->step, std::make_shared<const Plant>(layout))) return true;
  }
  return false;
}

void Call::with_plant_at_hand(const ReadInput& step) {
  const PlantPtr tried = context.service.plant();
  std::exception_ptr fault;
  try {
    if (tried) return read_input(step, tried);
  } catch (const InputError&) {
    fault = std::current_exception();
  }
  with_plant([tried, fault, step](Call& call, const PlantPtr& newest) {
    if (newest == tried) std::rethrow_exception(fault);
    step(call, newest);
  });
}

bool Call::fails_condition(http::Response& response, std::optional<Revision> etag) const {
  if (!etag) return false;
  response.headers.emplace_back("ETag", fmt::format("\"{}\"", *etag));
  if (request.method != "GET") return false;
  if (request.if_match && !names_revision(*request.if_match, *etag, false)) {
    response = error_response({Reason::stale_revision, fmt::format("If-Match: the present ETag is \"{}\"", *etag)});
    return true;
  }
  if (!request.if_none_match || !names_revision(*request.if_none_match, *etag, true)) return false;
  response.status = 304;
  response.body.clear();
  return true;
}

void Call::answer(std::string json, std::optional<Revision> etag) {
  answer(http::Response{200, std::move(json)}, etag);
}

void Call::answer(http::Response response, std::optional<Revision> etag) {
  if (response.status != 401 && has_lost_its_token()) return turn_away_revoked();
  if (std::exchange(is_outdated, false) && response.status == 200) Object::reopen(response.body).add("outdated", true);
  fails_condition(response, etag);
  ++context.tally.answers.at(response.status);
  if (response.content_type == "application/json" && !response.body.empty()) response.body += '\n';
  exchange.respond(std::move(response));
}

void Call::refuse(const Refusal& refusal, const Plant* plant, std::optional<Revision> revision) {
  answer(error_response(refusal, plant, revision));
}

void Call::refuse(Reason reason, std::string message, std::optional<Revision> revision) {
  refuse({reason, std::move(message)}, nullptr, revision);
}

struct Call::Listing {
  std::size_t count = 0;
  WriteItem write_item;
  std::size_t next = 0;

  // Says whether that was the end.
  bool write_piece(std::string& out) {
    for (; next < count && out.size() < kPieceBytes; ++next) {
      if (next > 0) out += ',';
      write_item(out, next);
    }
    if (next == count) out += "]}";
    return next == count;
  }
};

void Call::answer_list(http::Response start, std::string_view key, std::size_t count, WriteItem write_item,
                       std::optional<Revision> etag) {
  if (has_lost_its_token() || fails_condition(start, etag)) return answer(std::move(start));
  if (std::exchange(is_outdated, false)) Object::reopen(start.body).add("outdated", true);
  start.body.pop_back();
  start.body += fmt::format(",\"{}\":[", key);
  const auto listing = std::make_shared<Listing>(Listing{count, std::move(write_item)});
  if (listing->write_piece(start.body)) return answer(std::move(start));
  ++context.tally.answers.at(start.status);
  // The rest goes at the reader's pace, on the pool, so it keeps only its share of the memory.
  executor = context.pool;
  tickets.resize(std::min<std::size_t>(tickets.size(), 1));
  exchange.begin(std::move(start), [self = shared_from_this(), listing] { self->continue_list(listing); });
}

void Call::continue_list(const std::shared_ptr<Listing>& listing) {
  post([listing](Call& call) {
    if (listing->next == listing->count) return call.exchange.end();
    if (call.has_lost_its_token()) return call.exchange.break_off();
    auto piece = std::make_shared<std::string>();
    piece->reserve(kPieceBytes + kPieceBytes / 16);
    if (listing->write_piece(*piece)) *piece += '\n';
    call.exchange.send({std::move(piece)}, [self = call.shared_from_this(), listing] { self->continue_list(listing); });
  });
}

}  // namespace hollowmere::api
