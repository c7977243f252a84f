// The calls on one chain, and what the sinks measured.

#include <fmt/core.h>

#include "api/counts.h"
#include "api/json.h"
#include "api/routes.h"
#include "api/writes.h"
#include "format/read.h"
#include "format/write.h"

namespace hollowmere::api {
namespace {

void answer_status(Call& call, controller::Reply& reply) {
  // A dry run's refusal is only in its result.
  const RefusalPtr& refusal = reply.refusal ? reply.refusal : reply.results.at(0).refusal;
  if (refusal) {
    http::Response response = error_response(*refusal, reply.plant.get(), reply.revision);
    if (!reply.changes.empty()) Object::reopen(response.body).add("change_id", reply.changes.front());
    return call.answer(std::move(response));
  }
  const Chain& status = *reply.results.at(0).status;
  std::string out;
  out.reserve(2048);
  write_result(out, reply.results.at(0), reply.plant.get());
  if (!reply.moved.empty()) Object::reopen(out).list("moved", reply.moved);
  // A retired chain gets no revision from a new `cycle_us`, so a client's copy may leave its period to the former one.
  if (status.state == State::retired && call.request.if_none_match && !call.request.if_match &&
      status.spec->period_us != reply.plant->timing().cycle_us)
    return call.answer(
        http::Response{.body = std::move(out), .headers = {{"ETag", fmt::format("\"{}\"", status.revision)}}});
  call.answer(std::move(out), status.revision > 0 ? std::optional(status.revision) : std::nullopt);
}

void decide_put(const WriteOptions& options, Call& call, const PlantPtr& plant) {
  auto spec = std::make_shared<const Spec>(format::read_spec(call.json(), *plant, call.id));
  const ledger::Step step = ledger::Put{std::move(spec), options.if_match, call.target.flag("interrupt")};
  controller::Write write = options.write(ledger::Decide{{step}}, [&] { return describe(step, plant.get()); });
  write.client_left = call.request.client_left;
  write.read_against = plant;
  decide(call, std::move(write), [options](Call& call, controller::Reply& reply) {
    must_read_again(reply) ? call.with_plant(std::bind_front(decide_put, options)) : answer_status(call, reply);
  });
}

// The chain as it would be without its open changes.
void answer_committed(Call& call, controller::Reply& reply) {
  if (!reply.refusal && reply.results.at(0).status) {
    ChainPtr& status = reply.results[0].status;
    Chain chain{status->committed(), {.revision = status->revision}};
    if (const Candidate* open = status->immediate(); open != nullptr && open->previous) chain.spec = *open->previous;
    status = std::make_shared<const Chain>(std::move(chain));
  }
  answer_status(call, reply);
}

}  // namespace

void get_chain(Call& call) {
  call.ask(controller::ReadChain{chain_id(call)}, call.target.flag("committed") ? answer_committed : answer_status);
}

void put_chain(Call& call) {
  if (!call.context.service.takes_put()) {
    if (call.changes) ++call.context.tally.refused[static_cast<std::size_t>(Reason::busy)];
    return call.refuse(Reason::busy, admission::kTooFast);
  }
  const WriteOptions options(call);
  require_reachable(chain_id(call), "id");
  call.json();
  call.with_plant_at_hand(std::bind_front(decide_put, options));
}

// A retire frees room, whoever hears of it, so it goes on if its client leaves.
void delete_chain(Call& call) {
  const WriteOptions options(call);
  const ledger::Step step = ledger::Retire{chain_id(call), options.if_match};
  decide(call, options.write(ledger::Decide{{step}}, [&] { return describe(step, nullptr); }),
         [](Call& call, controller::Reply& reply) {
           // A retired status that names a change means that the chain may still come back.
           for (controller::Result& result : reply.results) result.change = 0;
           answer_status(call, reply);
         });
}

void get_delivery(Call& call) {
  call.ask(controller::ReadDelivery{.lasting = true}, [](Call& call, controller::Reply& reply) {
    call.answer(json([&](Object& out) {
      out.add("unheard_agents", reply.unheard_agents);
      format::write_deliveries(out.key("chains"), deliveries_in(reply));
    }));
  });
}

}  // namespace hollowmere::api
