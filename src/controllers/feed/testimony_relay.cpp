#include "feed/testimony_relay.h"

#include <algorithm>

#include "ledger/grants/state_rules.h"
#include "model/hosted.h"
#include "model/state.h"

namespace hollowmere::feed {
namespace {

// A witness has two states for each stage: the one that came back, and the one that it has made.
constexpr std::size_t kLongestAnswer = 2 * kMaxGraphStages * (kMaxStateBytes + 2 * kStateHeadBytes);
// From one agent between two calls of `work`. One that keeps to its pace stays far below both.
constexpr std::size_t kMostWaiting = 8'192;
constexpr std::size_t kMostWaitingBytes = 16 << 20;

}  // namespace

void TestimonyRelay::take(SessionId from, protocol::Testimony testimony) {
  const std::size_t bytes = testimony.answer ? testimony.answer->size() : 0;
  Waiting& waiting = waiting_[from];
  if (bytes > kLongestAnswer || testimony.endings.size() > kMostKeptStates ||
      waiting.testimonies.size() >= kMostWaiting || waiting.bytes > kMostWaitingBytes)
    return;
  waiting.bytes += bytes;
  waiting.testimonies.push_back(std::move(testimony));
}

TestimonyRelay::Addressed TestimonyRelay::work(const ledger::Ledger& ledger,
                                               std::span<const std::optional<SessionId>> agents, HostTime now,
                                               ledger::CommandLog& log) {
  if (now >= round_ends_) {
    passed_.clear();
    round_ends_ = now + Duration(protocol::kAskWitnessEvery / 2);
  }
  Addressed addressed;
  for (auto& [from, waiting] : std::exchange(waiting_, {})) {
    for (protocol::Testimony& testimony : waiting.testimonies) {
      const Kind kind = testimony.answer ? Kind::answer : testimony.replaced_claim ? Kind::claim : Kind::question;
      const ChainPtr chain = find_chain(ledger, testimony.chain);
      const auto is_named = [&](const StateWitness& one) {
        return one.sink == testimony.sink && (kind == Kind::claim || one.node == testimony.witness);
      };
      if (!chain || std::max(testimony.sink, testimony.witness) >= agents.size() ||
          std::ranges::none_of(chain->state_witnesses, is_named))
        continue;
      std::optional<SessionId> sender = agents[possible_hosts(ledger.plant(), testimony.sink).front()];
      std::optional<SessionId> receiver = agents[testimony.witness];
      if (kind == Kind::answer) std::swap(sender, receiver);
      if (sender != from || !passed_.emplace(testimony.chain, testimony.sink, testimony.witness, kind).second) continue;
      if (kind == Kind::claim) {
        ledger::ClaimStates claim{
            chain->id(), {testimony.sink, testimony.asked_us, std::move(testimony.endings)}, *testimony.replaced_claim};
        if (ledger::is_news(ledger.tables(), *chain, claim)) log.propose({std::move(claim)}, {});
      } else if (receiver) {
        addressed.emplace_back(*receiver, std::move(testimony));
      }
    }
  }
  return addressed;
}

void TestimonyRelay::on_change(const Chain& chain) {
  if (!ids_ || chain.stateful_since_us == 0) return;
  if (chain.state_witnesses.empty() || (chain.state == State::retired && !chain.versions)) {
    ids_->erase(chain_key(chain.id()));
  } else {
    ids_->try_emplace(chain_key(chain.id()), chain.id());
  }
}

ChainPtr TestimonyRelay::find_chain(const ledger::Ledger& ledger, ChainKey key) {
  if (!ids_) {
    ids_.emplace();
    const auto& chains = ledger.tables().chains;
    for (std::size_t position = 0; position < chains.end_position(); ++position) {
      if (chains[position]) on_change(*chains[position]);
    }
  }
  const auto found = ids_->find(key);
  return found == ids_->end() ? nullptr : ledger.find(found->second);
}

}  // namespace hollowmere::feed
