#include "replay/checks.h"

#include <absl/container/flat_hash_set.h>

#include "client/calls.h"
#include "format/machines.h"
#include "format/read.h"

namespace hollowmere::lab {

namespace json = boost::json;

Agreement compare_ledgers(const client::Settings& settings, const Plant& plant) {
  const auto revision_at = [&](std::size_t controller, std::optional<json::value>& ledger) {
    client::Client client(settings.only(controller));
    return client::integer_of(ledger.emplace(client::get(client, "/v1/ledger")), "revision");
  };
  Agreement agreement;
  std::optional<json::value> first;
  // Old grants may still be draining, and ledgers can be compared only at one revision.
  bool moving = true;
  for (const Micros end = monotonic_now() + settings.patience_us; moving && monotonic_now() < end;) {
    agreement = {true, static_cast<Revision>(revision_at(0, first))};
    moving = false;
    for (std::size_t i = 1; i < settings.endpoints.size() && !moving; ++i) {
      std::optional<json::value> other;
      moving = static_cast<Revision>(revision_at(i, other)) != agreement.revision;
      agreement.identical = agreement.identical && *other == *first;
    }
  }
  for (const json::value& status : client::list_of(*first, "chains")) {
    agreement.chains.push_back(std::make_shared<const Chain>(format::read_status(status, plant)));
  }
  const Machines machines = format::read_machines(format::Field(first->at("agents")), plant);
  agreement.audit = analysis::audit(plant, agreement.chains, machines);
  return agreement;
}

std::vector<std::string> broken_answers(const Recording& recording, const std::vector<ChainPtr>& ledger) {
  absl::flat_hash_map<std::string_view, const Chain*> listed;
  for (const ChainPtr& chain : ledger) listed[chain->id()] = chain.get();
  absl::flat_hash_set<std::string_view> judged;
  std::vector<std::string> broken;
  for (std::size_t i = recording.events.size(); i-- > 0;) {
    const Event& event = recording.events[i];
    const Recording::Outcome& outcome = recording.outcomes[i];
    if (!is_request(event) || (!outcome.reason.empty() && !outcome.unknown)) continue;
    if (!judged.insert(event.id).second || outcome.unknown) continue;
    const Chain* chain = listed[event.id];
    const bool ended = chain == nullptr || chain->state == State::retired;
    const bool saved = !ended && event.chain && *chain->spec == *event.chain && chain->revision >= outcome.revision &&
                       (chain->state != State::revoked || chain->trouble);
    if (event.op == Event::Op::put ? !saved : !ended) broken.push_back(event.id);
  }
  return broken;
}

void RevisionChecker::see(const json::value& status, std::string_view line) {
  const auto revision = static_cast<Revision>(client::integer_of(status, "revision"));
  if (!line.empty()) {
    const std::size_t hash = std::hash<std::string_view>()(line);
    const auto [known, fresh] = line_hashes_.emplace(revision, hash);
    if (fresh ? newest_ != 0 && revision != newest_ + 1 : known->second != hash) ++findings_.disorders;
    ++(fresh ? findings_.revisions : findings_.compared);
    if (!fresh) return;
    newest_ = revision;
  }
  Chain& chain = chains_[client::text_of(status, "id")];
  for (const Holding& holding : chain.grants | std::views::reverse) booked_.release(*holding.grant);
  chain = format::read_status(status, *plant_);
  bool fits = true;
  for (const Holding& holding : chain.grants) fits &= booked_.book(holding.grant);
  if (!fits) ++findings_.overbooked;
}

}  // namespace hollowmere::lab
