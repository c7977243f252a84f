#include "benchmark/closed_loop.h"

#include <fmt/core.h>
#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>
#include <boost/json/value_from.hpp>
#include <future>

#include "base/error.h"
#include "client/calls.h"
#include "format/write.h"
#include "replay/measures.h"
#include "workload/dice.h"

namespace hollowmere::lab {
namespace {

namespace json = boost::json;

struct Template {
  SpecPtr spec;
  std::string body;  // without an id, so that it serves for any
};

// A place for one chain. It is empty from a retirement until an addition is admitted.
struct Seat {
  std::string id;
  SpecPtr spec;
};

struct Counts {
  std::vector<Micros> admitted;
  std::vector<Micros> decided;
  std::size_t retired = 0;
  std::size_t unknown = 0;
  std::map<std::string, std::size_t> reasons;

  void add(const Counts& other) {
    admitted.insert(admitted.end(), other.admitted.begin(), other.admitted.end());
    decided.insert(decided.end(), other.decided.begin(), other.decided.end());
    retired += other.retired;
    unknown += other.unknown;
    for (const auto& [reason, count] : other.reasons) reasons[reason] += count;
  }
};

// One thread's clients. Each has seats of its own, so no chain has two requests open.
class ClientGroup {
 public:
  ClientGroup(const client::Settings& settings, const std::vector<Template>& templates, const ClosedLoop& load,
              std::size_t number)
      : client_(settings), templates_(templates), load_(load), number_(number), dice_(load.seed + number) {}

  Counts run(std::span<std::vector<Seat>> clients, Micros end) {
    end_ = end;
    busy_ = clients.size();
    for (std::vector<Seat>& seats : clients) next(seats, 0);
    client_.loop().run_until([this] { return busy_ == 0; });
    return std::move(counts_);
  }

 private:
  // Round by round: retire one seat's chain, add a new one there, and move the chain half way round.
  void next(std::vector<Seat>& seats, std::size_t step) {
    if (monotonic_now() >= end_) {
      --busy_;
      return;
    }
    Seat& seat = seats[(step / 3 + (step % 3 == 2 ? seats.size() / 2 : 0)) % seats.size()];
    const bool retires = step % 3 == 0 && seat.spec;
    if (!seat.spec) seat.id = fmt::format("{}-{}-{}", load_.prefix, number_, ++added_);
    const Template& drawn = templates_[dice_.below(templates_.size())];
    client::Request request{"DELETE", client::chain_path(seat.id)};
    if (!retires) request = {"PUT", request.target + (load_.wait_running ? "?wait=running" : ""), drawn.body};
    client_.send(request, [this, &seats, &seat, &drawn, step, retires, sent = monotonic_now()](const auto& response) {
      if (count(response, retires, monotonic_now() - sent)) seat.spec = retires ? nullptr : drawn.spec;
      next(seats, step + 1);
    });
  }

  bool count(const client::Response& response, bool retires, Micros wait) {
    if (response.status != 200 && response.status != 409) {
      ++counts_.unknown;
      return false;
    }
    counts_.decided.push_back(wait);
    if (response.status == 409) {
      ++counts_.reasons[client::text_of(client::ApiError(response).body(), "reason")];
    } else if (retires) {
      ++counts_.retired;
    } else {
      counts_.admitted.push_back(wait);
    }
    return response.status == 200;
  }

  client::Client client_;
  const std::vector<Template>& templates_;
  const ClosedLoop& load_;
  std::size_t number_;
  workload::Dice dice_;
  Micros end_ = 0;
  std::size_t busy_ = 0;
  std::size_t added_ = 0;
  Counts counts_;
};

Template template_of(const SpecPtr& spec, const Plant& plant) {
  std::string text;
  format::write_spec(text, *spec, plant);
  json::value body = json::parse(text);
  body.as_object().erase("id");
  return {spec, json::serialize(body)};
}

std::vector<SpecPtr> seated(const std::vector<std::vector<Seat>>& clients) {
  std::vector<SpecPtr> specs;
  for (const std::vector<Seat>& seats : clients) {
    for (const Seat& seat : seats) {
      if (!seat.spec) continue;
      Spec spec = *seat.spec;
      spec.id = seat.id;
      specs.push_back(std::make_shared<const Spec>(std::move(spec)));
    }
  }
  return specs;
}

}  // namespace

json::object run_closed_loop(const client::Settings& settings, const Plant& plant, std::vector<SpecPtr>& held,
                             const ClosedLoop& load) {
  if (held.empty()) throw InputError("the scenario's initial load holds no chain to change");
  std::vector<Template> templates;
  std::vector<std::vector<Seat>> clients(std::min(load.clients, held.size()));
  for (std::size_t i = 0; i < held.size(); ++i) {
    templates.push_back(template_of(held[i], plant));
    clients[i % clients.size()].push_back({held[i]->id, held[i]});
  }
  const std::size_t threads = std::min(load.threads, clients.size());
  const Micros began = monotonic_now();
  std::vector<std::future<Counts>> groups;
  for (std::size_t i = 0; i < threads; ++i) {
    const std::span share(clients.data() + i * clients.size() / threads,
                          clients.data() + (i + 1) * clients.size() / threads);
    groups.push_back(std::async(std::launch::async, [&, i, share] {
      return ClientGroup(settings, templates, load, i).run(share, began + load.duration_us);
    }));
  }
  Counts all;
  for (std::future<Counts>& group : groups) all.add(group.get());
  const double seconds = static_cast<double>(monotonic_now() - began) / kSecond;
  held = seated(clients);
  return {{"clients", clients.size()},
          {"per_second", std::llround(static_cast<double>(all.decided.size()) / seconds)},
          {"admitted", all.admitted.size()},
          {"refused", all.decided.size() - all.admitted.size() - all.retired},
          {"refused_by_reason", json::value_from(all.reasons)},
          {"retired", all.retired},
          {"unknown", all.unknown},
          {"admitted_ms", summarize(all.admitted)},
          {"decided_ms", summarize(all.decided)}};
}

}  // namespace hollowmere::lab
