#include "api/batch.h"

#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>

#include <algorithm>
#include <deque>
#include <mutex>
#include <numeric>

#include "admission/conditions.h"
#include "admission/plan_request.h"
#include "base/sorted.h"
#include "net/credentials.h"

namespace hollowmere::api {
namespace {

constexpr std::size_t kWindow = 1'000;
constexpr Micros kBusyPause = 5 * kMillisecond;
constexpr Micros kBusyPatience = 10 * kSecond;
constexpr std::size_t kNone = SIZE_MAX;

// The controller's threads only fill the inbox. All else happens in advance(), which never runs twice at once.
class Batch : public std::enable_shared_from_this<Batch> {
 public:
  Batch(Call& call, WriteOptions options, std::vector<ledger::Step> steps, PlantPtr plant, Call::OnReply then)
      : call_(call.shared_from_this()),
        options_(std::move(options)),
        steps_(std::move(steps)),
        plant_(std::move(plant)),
        then_(std::move(then)),
        follower_(steps_.size(), kNone),
        earlier_(steps_.size(), kNone),
        waiting_(steps_.size()),
        passed_(steps_.size()),
        turns_(steps_.size()),
        order_(steps_.size()) {
    std::iota(order_.begin(), order_.end(), 0);
    reply_.plant = plant_;
    call.progress->total = steps_.size();
    reply_.results.resize(steps_.size());
    absl::flat_hash_map<std::string_view, std::size_t> last_of;
    for (std::size_t index = 0; index < steps_.size(); ++index) {
      const auto [last, first] = last_of.try_emplace(id_of(steps_[index]), index);
      if (first) continue;
      earlier_[index] = std::exchange(last->second, index);
      follower_[earlier_[index]] = index;
      waiting_[index] = true;
    }
  }

  void begin() {
    if (!options_.if_match) return draft();
    // The change that is tested is sent again with the others, and must then be told the same.
    if (!options_.key) options_.key = "\n" + net::random_bytes(16);
    // A retry must test the same changes, so their order depends on the request alone.
    const auto urgency = [&](std::size_t step) {
      const auto* put = std::get_if<ledger::Put>(&steps_[step]);
      return waiting_[step] ? -1 : put != nullptr ? put->spec->priority : INT32_MAX;
    };
    untested_.assign(order_.begin(), order_.end());
    std::ranges::stable_sort(untested_, std::greater(), urgency);
    call_->executor = call_->context.pool;
    call_->with_ledger([self = shared_from_this()](Call&, const ledger::View& view) {
      absl::flat_hash_map<std::string_view, ChainPtr> chains;
      for (const ChainPtr& chain : view->sorted_chains()) chains.emplace(chain->id(), chain);
      if (view->revision != *self->options_.if_match) self->add_retired(*view, chains);
      for (const ledger::Step& step : self->steps_) self->before_.push_back(chains[id_of(step)]);
      self->test_next();
    });
  }

 private:
  // A retry must tell those that were retired meanwhile from those that were never there.
  void add_retired(const ledger::Tables& tables, absl::flat_hash_map<std::string_view, ChainPtr>& chains) const {
    for (const ledger::Step& step : steps_) chains.try_emplace(id_of(step));
    for (std::size_t at = tables.retired.begin_position(); at < tables.retired.end_position(); ++at) {
      const auto found = chains.find(tables.retired.label(at));
      if (found != chains.end() && !found->second) found->second = tables.retired.item(at);
    }
  }

  // If-Match is tested where it takes effect: with each change in turn, until one has changed the ledger.
  void test_next() {
    if (untested_.empty()) return draft();
    controller::Write write = write_for(untested_.front());
    untested_.pop_front();
    write.wait_running = false;
    std::get<ledger::Decide>(write.command.action).if_ledger = options_.if_match;
    call_->ask_anyway(std::move(write), [self = shared_from_this()](Call& call, controller::Reply& reply) {
      const unsigned status = reply.refusal ? status_of(reply.refusal->reason) : 200;
      const bool has_moved_on = reply.revision > *self->options_.if_match;
      if (status == 401 || status >= 429 || (status == 412 && has_moved_on && reply.moved.empty()))
        return call.refuse(*reply.refusal, reply.plant.get(), reply.revision);
      self->reply_.moved = std::move(reply.moved);
      has_moved_on ? self->draft() : self->test_next();
    });
  }

  controller::Write write_for(std::size_t step) const {
    WriteOptions own = options_;
    // No client can send such a key, since a header holds no line break.
    if (own.key) *own.key += fmt::format("\n{}", step);
    ledger::Decide decide{.steps = {steps_[step]}, .plant_version = plant_version_};
    if (!before_.empty()) {
      std::size_t made = earlier_[step];
      while (made != kNone && (!reply_.results[made].status || reply_.results[made].refusal)) made = earlier_[made];
      made != kNone ? admission::require_outcome_of(steps_[made], decide.steps[0])
                    : admission::require_spec_as_of(*options_.if_match, before_[step], decide.steps[0]);
    }
    auto write = own.write(std::move(decide), [&] { return describe(steps_[step], plant_.get()); });
    write.bulk = true;
    write.progress = call_->progress;
    return write;
  }

  // The puts are first planned as a whole. Each then goes with the grants that it got, which the ledger checks as ever.
  void draft() {
    ledger::Decide whole;
    std::vector<std::size_t> drafted;
    for (std::size_t step = 0; step < steps_.size(); ++step) {
      if (waiting_[step] || !std::holds_alternative<ledger::Put>(steps_[step])) continue;
      whole.steps.push_back(steps_[step]);
      drafted.push_back(step);
    }
    if (drafted.size() < 2) return advance();
    controller::Write write{.command = {std::move(whole)}, .dry_run = true, .progress = call_->progress, .draft = true};
    call_->ask_anyway(std::move(write), [self = shared_from_this(), drafted](Call& call, controller::Reply& reply) {
      // A controller that is too busy for the draft will say so again for each step.
      if (reply.draft) self->follow(*reply.draft, drafted);
      if (call.progress->abandoned) self->reply_.refusal = reply.refusal;
      call.progress->total = self->steps_.size();
      call.progress->done = 0;
      self->advance();
    });
  }

  void follow(const ledger::Decide& draft, const std::vector<std::size_t>& drafted) {
    plant_version_ = draft.plant_version;
    for (std::size_t index = 0; index < drafted.size(); ++index) steps_[drafted[index]] = draft.steps[index];
    std::ranges::transform(steps_, turns_.begin(), admission::turn_of);
    std::ranges::stable_sort(order_, {}, [&](std::size_t step) { return turns_[step]; });
  }

  void advance() {
    std::vector<Arrival> arrivals;
    {
      const std::lock_guard lock(mutex_);
      arrivals.swap(inbox_);
    }
    bool busy = false;
    for (Arrival& arrival : arrivals) busy |= !take(arrival.step, arrival.reply);
    if (busy && !reply_.refusal) return call_->executor->post_after(kBusyPause, next_round());
    fill_window();
    if (in_flight_ == 0) return finish();
    const std::lock_guard lock(mutex_);
    advancing_ = !inbox_.empty();
    if (advancing_) call_->executor->post(next_round());
  }

  struct Arrival {
    std::size_t step;
    controller::Reply reply;
  };

  Executor::Task next_round() {
    return [self = shared_from_this()] { self->advance(); };
  }

  // False if the controller was busy.
  bool take(std::size_t step, controller::Reply& reply) {
    --in_flight_;
    const unsigned status = reply.refusal ? status_of(reply.refusal->reason) : 200;
    if (status == 429) {
      ready_.push_back(step);
      if (monotonic_now() - progress_us_ > kBusyPatience && !reply_.refusal) {
        reply_.refusal = make_refusal(Reason::timed_out, "the controller stayed busy; send it again with the same key");
      }
      return false;
    }
    progress_us_ = monotonic_now();
    ++call_->progress->done;
    count_decision(call_->context, reply);
    reply_.results[step] = reply.refusal ? controller::Result{nullptr, reply.refusal} : std::move(reply.results.at(0));
    // A later step on this id might overtake one whose outcome is unknown, and the rest would only time out too.
    if (status == 503 || status == 401) reply_.refusal = reply.refusal;
    reply_.moved.insert(reply_.moved.end(), reply.moved.begin(), reply.moved.end());
    reply_.revision = std::max(reply_.revision, reply.revision);
    // A plant only ever gains parts, so the largest can name those of every result.
    if (reply.plant && reply.plant->nodes().size() + reply.plant->links().size() >
                           reply_.plant->nodes().size() + reply_.plant->links().size()) {
      reply_.plant = reply.plant;
    }
    if (const std::size_t follower = follower_[step]; follower != kNone) {
      waiting_[follower] = false;
      if (passed_[follower]) ready_.push_back(follower);
    }
    return true;
  }

  void fill_window() {
    while (in_flight_ < kWindow && !reply_.refusal) {
      if (!ready_.empty()) {
        send(ready_.front());
        ready_.pop_front();
        continue;
      }
      if (next_ == steps_.size()) return;
      const std::size_t step = order_[next_];
      if (in_flight_ > 0 && turns_[step] != turns_[order_[next_ - 1]]) return;
      ++next_;
      passed_[step] = true;
      if (!waiting_[step]) send(step);
    }
  }

  void send(std::size_t step) {
    ++in_flight_;
    controller::Write write = write_for(step);
    call_->sign(write);
    call_->context.service.call(std::move(write), [self = shared_from_this(), step](controller::Reply reply) {
      const std::lock_guard lock(self->mutex_);
      self->inbox_.push_back({step, std::move(reply)});
      if (!std::exchange(self->advancing_, true)) self->call_->executor->post(self->next_round());
    });
  }

  void finish() {
    if (call_->turn_away_if_revoked()) return;
    const RefusalPtr untried = make_refusal(Reason::busy, "not tried, since the changeover was cut short");
    for (controller::Result& result : reply_.results) {
      if (!result.status && !result.refusal) result.refusal = untried;
    }
    steps_ = {};
    sort_and_drop_repeats(reply_.moved);
    options_.wait_running&& options_.key ? with_last_statuses(*call_, reply_, then_) : then_(*call_, reply_);
  }

  const CallPtr call_;
  WriteOptions options_;
  std::vector<ledger::Step> steps_;
  const PlantPtr plant_;
  const Call::OnReply then_;

  std::vector<std::size_t> follower_;  // the next step on the same id
  std::vector<std::size_t> earlier_;   // and the one before
  std::vector<bool> waiting_;          // for that
  std::vector<ChainPtr> before_;       // with If-Match: each step's chain when the call began
  std::deque<std::size_t> untested_;
  std::vector<bool> passed_;  // its turn has come
  std::vector<int> turns_;    // as admission::turn_of
  std::vector<std::size_t> order_;
  std::deque<std::size_t> ready_;    // passed steps that can be sent now
  std::size_t next_ = 0;             // in order_
  std::uint64_t plant_version_ = 0;  // of the draft
  std::size_t in_flight_ = 0;
  Micros progress_us_ = monotonic_now();
  controller::Reply reply_;

  std::mutex mutex_;
  std::vector<Arrival> inbox_;
  bool advancing_ = true;
};

}  // namespace

void decide_each(Call& call, const WriteOptions& options, std::vector<ledger::Step> steps, PlantPtr plant,
                 Call::OnReply then) {
  std::make_shared<Batch>(call, options, std::move(steps), std::move(plant), std::move(then))->begin();
}

}  // namespace hollowmere::api
