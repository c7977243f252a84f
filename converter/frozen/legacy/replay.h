#pragma once

// The ledger's rules as they were for formats 1 to 3. An entry means what those rules made of it, because clients were
// told so. They are frozen here, which leaves the live ledger free to change.

#include <deque>
#include <map>
#include <set>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "converter/frozen/legacy/records.h"

namespace frozen::legacy {

struct Tables : Head {
  std::map<std::string, ChainPtr> chains;  // all but the retired ones that hold nothing
  std::deque<ChainPtr> retired;            // oldest first; null once the id is in use again
  std::deque<Decision> decisions;
  std::deque<EndedDuty> ended;
};

// Whether the bytes of a snapshot, or of an entry that is not empty, have one of these formats.
[[nodiscard]] bool is_old_snapshot(std::string_view bytes);
[[nodiscard]] bool is_old_entry(std::string_view bytes);

// Throws DecodeError.
class Replay {
 public:
  explicit Replay(std::string_view snapshot, std::size_t remembered = 250'000);

  void apply(std::string_view entry);
  [[nodiscard]] const Tables& tables() const { return tables_; }

 private:
  using Grants = std::vector<GrantPtr>;

  // replay.cpp
  [[nodiscard]] ChainPtr find(const std::string& id) const;
  [[nodiscard]] std::int32_t capacity(Place resource) const;
  bool add(const Grant& grant, std::int32_t sign);
  bool book(const Grants& grants, const Grants& yielding = {});
  void hold(Chain& chain, const Grants& grants, Serial twin);
  ChainPtr publish(const ChainPtr& before, Chain after);
  void store(const ChainPtr& chain);
  void remember(Decision decision);

  // commands.cpp
  [[nodiscard]] std::optional<Outcome> objection(const Decide& decide, const std::vector<const Put*>& changing) const;
  [[nodiscard]] std::optional<std::set<Place>> make_room(const Decide& decide, const Grants& grants);
  [[nodiscard]] std::vector<ChainPtr> chains_on(const std::set<Place>& parts) const;
  void rebook(const Repair::Item& item, const ChainPtr& before, bool last_chance);
  Outcome run(const Decide& decide);
  Outcome run(const Started& started);
  Outcome run(const SetHealth& set);
  Outcome run(const SetMode& set);
  Outcome run(const Repair& repair);
  Outcome run(const SetPlant& set);
  Outcome run(const Register& agent);
  static Outcome run(const Refuse& refuse) { return {.refusal = refuse.refusal}; }

  Tables tables_;
  std::size_t remembered_;
  std::map<Place, std::vector<std::int32_t>> booked_;  // by resource and slot
  std::set<std::pair<Time, std::string>> expiries_;
  std::set<std::pair<std::uint64_t, std::uint64_t>> keys_;
  // These point into the queues of `tables_`.
  std::map<std::string, ChainPtr*> retired_;
  std::deque<Outcome*> changeovers_;
  std::size_t changeover_statuses_ = 0;
};

}  // namespace frozen::legacy
