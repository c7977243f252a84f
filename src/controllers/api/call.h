#pragma once

#include <boost/json/value.hpp>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "api/gate.h"
#include "api/http.h"
#include "api/tally.h"
#include "api/target.h"
#include "base/error.h"
#include "server/service.h"

namespace hollowmere::api {

class Activity;
class CountsCache;
class Feed;
class Pages;
class Surveys;

// What the calls of one server share. It outlives every task of the server's executors.
struct Context {
  server::Service& service;
  ExecutorPtr pool;
  Tally& tally;
  Feed& feed;
  Pages& pages;
  Surveys& surveys;
  CountsCache& counts;
  Activity& activity;
  const Gate& gate;
  const Settings& settings;
};

// An error as docs/api.md describes it. The plant may be null if the refusal names no part.
void write_error(std::string& out, const Refusal& refusal, const Plant* plant, std::optional<Revision> revision = {});
// The same with the chain's id.
void write_chain_error(std::string& out, std::string_view id, const Refusal& refusal, const Plant* plant);
unsigned status_of(Reason reason);
http::Response error_response(const Refusal& refusal, const Plant* plant = nullptr,
                              std::optional<Revision> revision = {});

// One request, from its head to its answer. It moves on in steps, one at a time, each on the call's executor: the
// one that its route's weight picks. A step that throws InputError answers with it, and any other with 503.
class Call : public std::enable_shared_from_this<Call> {
 public:
  using Continuation = std::function<void(Call&)>;
  using OnReply = std::function<void(Call&, controller::Reply&)>;

  Call(const Context& context, http::Request request, Target target, http::Exchange exchange);

  const Context& context;
  const http::Request request;
  const Target target;
  const http::Exchange exchange;
  Gate::Caller caller;
  std::string id;                   // the placeholder of the route's path
  bool changes = false;             // it is neither a read nor a dry run
  std::optional<AuthorPtr> author;  // of a call that may change something
  bool is_outdated = false;         // a status in its answer may have had later states, which the answer must say
  bool has_body = false;            // all of it has come; only for the connection's thread
  std::string body;
  ExecutorPtr executor;
  job_pool::ProgressPtr progress;              // set if the call may take long
  std::vector<std::shared_ptr<void>> tickets;  // its shares of the server's bounds; first that of memory

  // Parses the body the first time.
  const boost::json::value& json();
  void forget_body();

  void run(const Continuation& step);
  void post(Continuation step);

  // Says in the write who asks for it. Whoever sends one past `ask` must use `turn_away_if_revoked` before answering.
  void sign(controller::Write& write);
  // True if that has answered the call.
  [[nodiscard]] bool turn_away_if_revoked();
  // Goes on with the controller's reply, unless that is a refusal, which is then the answer.
  void ask(controller::Request question, OnReply then);
  // Goes on with any reply.
  void ask_anyway(controller::Request question, OnReply then);
  // Goes on with the ledger as it is now.
  void with_ledger(std::function<void(Call&, const ledger::View&)> then);
  // For a step that reads input against the plant. It gets one that is no older than the call. Since a retry's key was
  // decided, parts that it names may have been removed, or the default period changed. The step then runs again with
  // the plant as it was, so that the ledger recognises the request, but it can change nothing.
  using ReadInput = std::function<void(Call&, const PlantPtr&)>;
  void with_plant(ReadInput step);
  // Spares that round trip, with a plant that may lag. The step must do nothing before it has read its input, and name
  // the plant in its write. It runs again with the newest if it throws InputError.
  void with_plant_at_hand(const ReadInput& step);

  // A revision in `etag` must determine the body, which a client that has it then does not get again.
  void answer(std::string json, std::optional<Revision> etag = {});
  void answer(http::Response response, std::optional<Revision> etag = {});
  void refuse(const Refusal& refusal, const Plant* plant = nullptr, std::optional<Revision> revision = {});
  void refuse(Reason reason, std::string message, std::optional<Revision> revision = {});

  // Answers with the object in `start`, and a list under `key` as its last member. A long list is written a piece at
  // a time, as fast as the client reads it.
  using WriteItem = std::function<void(std::string& out, std::size_t index)>;
  void answer_list(http::Response start, std::string_view key, std::size_t count, WriteItem write_item,
                   std::optional<Revision> etag = {});

 private:
  struct Listing;

  // Adds the ETag. If a condition of a read is false, this turns the response into its 304 or 412, and says so.
  bool fails_condition(http::Response& response, std::optional<Revision> etag) const;
  void continue_list(const std::shared_ptr<Listing>& listing);

  void read_input(const ReadInput& step, const PlantPtr& plant);
  // Whether the step could read its input with the plant's removed parts, or with a former cycle.
  bool reads_as_retry(const ReadInput& step, const Plant& plant, const InputError& fault);
  // Runs the last step again with the next of the plant's former cycles that lets it read its input, if there is one.
  bool reads_with_former_cycle();
  bool can_read(const ReadInput& step, const PlantPtr& plant);

  void turn_away_revoked();
  // A read may use what this controller has applied since the call began, so it asks this once its answer is made.
  [[nodiscard]] bool has_lost_its_token() const;

  std::optional<boost::json::value> json_;
  bool has_written_ = false;
  RefusalPtr objection_;  // for all its writes

  // Kept until the ledger has answered, if the call has a key and the plant has had other cycles.
  struct Reading {
    ReadInput step;
    PlantPtr plant;
    std::size_t cycles_tried = 0;
  };
  std::optional<Reading> reading_;
};

using CallPtr = std::shared_ptr<Call>;

}  // namespace hollowmere::api
