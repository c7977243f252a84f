// Reading and changing the plant, and backups.

#include <fmt/format.h>
#include <set>

#include "admission/plant_change.h"
#include "api/json.h"
#include "api/parts.h"
#include "api/routes.h"
#include "api/writes.h"
#include "format/node_labels.h"
#include "format/plant_limits.h"
#include "format/write.h"
#include "health/wall_clocks.h"
#include "model/plant_change.h"

namespace hollowmere::api {
namespace {

constexpr int kAttempts = 8;

// The later list keeps the indices of the earlier one.
template <class Part>
void add_difference(Object& out, std::string_view name, const Layout& present, const Layout& next,
                    std::vector<Part> Layout::*parts) {
  const std::vector<Part>& before = present.*parts;
  const std::vector<Part>& after = next.*parts;
  std::vector<std::string_view> added;
  std::vector<std::string_view> removed;
  std::vector<std::string_view> changed;
  for (std::size_t index = 0; index < after.size(); ++index) {
    const bool was_there = index < before.size() && !before[index].removed;
    if (!was_there && !after[index].removed) added.push_back(after[index].id);
    if (was_there && differs(present, before[index], next, after[index]))
      (after[index].removed ? removed : changed).push_back(after[index].id);
  }
  Object(out.key(name)).list("added", added).list("removed", removed).list("changed", changed);
}

// A chain that is moved to a node labelled T4 would be proven without its time for t4.
RefusalPtr misspelling_in(const Layout& wanted, const ledger::Tables& tables) {
  const Plant next(wanted);
  if (std::ranges::equal(next.edge_labels(), tables.plant->edge_labels())) return nullptr;
  RefusalPtr found;
  for_each_chain(tables, [&](const Chain& chain) {
    for (const Stage& stage : chain.spec->stages) {
      const std::string slip = format::misspelt_label(stage, next);
      if (found || slip.empty() || !format::misspelt_label(stage, *tables.plant).empty()) continue;
      const std::string message = fmt::format("nodes: for chain {}, {} in its wcet_us_on", chain.id(), slip);
      found =
          std::make_shared<const Refusal>(Refusal{.reason = Reason::bad_input, .message = message, .field = "nodes"});
    }
  });
  return found;
}

// A view has no index of its keys.
std::optional<ledger::Claim> first_use_of(const ledger::Claim& key, const ledger::Tables& tables) {
  for (std::size_t at = tables.decisions.begin_position(); at < tables.decisions.end_position(); ++at) {
    const ledger::Claim& claim = tables.decisions.label(at);
    if (claim.key_high == key.key_high && claim.key_low == key.key_low) return claim;
  }
  return std::nullopt;
}

// The fields of `jitter` may come in any order.
Layout with_sorted_profiles(const Layout& given, bool renumbers_stalls) {
  Layout layout = given;
  std::ranges::sort(layout.profiles, {}, &Jitter::name);
  const auto renumber = [&](JitterIndex& index) {
    if (index == kNoJitter) return;
    index = std::ranges::lower_bound(layout.profiles, given.profiles[index].name, {}, &Jitter::name) -
            layout.profiles.begin();
  };
  for (Node& node : layout.nodes) {
    renumber(node.jitter);
    if (node.stall && renumbers_stalls) renumber(*node.stall);
  }
  for (Link& link : layout.links) renumber(link.jitter);
  return layout;
}

// One PUT of the plant. It starts again when grants were made on the changed parts while it was being checked.
class PlantPut : public std::enable_shared_from_this<PlantPut> {
 public:
  explicit PlantPut(Call& call)
      : options_(call),
        may_interrupt_(call.target.flag("interrupt")),
        wanted_(
            format::read_layout(format::Field(call.json()), format::PlantLimits(call.context.service.plant().get()))) {
    call.forget_body();
  }

  void attempt(Call& call) {
    call.with_ledger([self = shared_from_this()](Call& call, const ledger::View& view) { self->check(call, view); });
  }

 private:
  using Action = decltype(ledger::Command::action);

  [[nodiscard]] std::variant<ledger::SetPlant, RefusalPtr> judge() const {
    if (RefusalPtr refusal = misspelling_in(wanted_, *view_)) return refusal;
    const std::uint64_t version = view_->plant_version;
    if (options_.if_match.value_or(version) == version) return admission::change_plant(*view_, wanted_, may_interrupt_);
    return make_refusal(Reason::stale_revision,
                        fmt::format("the plant is at version {}, not {}", version, *options_.if_match));
  }

  // A refusal, or a change of nothing, goes through the log too. Its key may have been decided already, and a late
  // retry must not undo what someone else does next.
  void check(Call& call, const ledger::View& view) {
    view_ = view;
    first_use_ = options_.key && !options_.dry_run ? first_use_of(options_.claim({}), *view) : std::nullopt;
    const auto verdict = judge();
    if (const auto* refusal = std::get_if<RefusalPtr>(&verdict)) {
      if ((*refusal)->reason == Reason::breaks_grants && options_.make_room && !first_use_ && make_room(call)) return;
      if (options_.key && !options_.dry_run) return write(call, ledger::Refuse{*refusal});
      return call.refuse(**refusal, view->plant.get(), view->revision);
    }
    const auto& set = std::get<ledger::SetPlant>(verdict);
    change_ = change_by(set.edit, *view->plant);
    if (options_.dry_run) return answer(call, view->revision, view->plant_version, change_->next->layout());
    if (change_->next->layout() == view->plant->layout()) return write(call, ledger::Decide{});
    call.ask(controller::ExpectPlant{set.edit, set.plant_version},
             [self = shared_from_this(), set](Call& call, auto& /*reply*/) { self->write(call, set); });
  }

  // False if that cannot be done.
  bool make_room(Call& call) {
    auto moves = ++attempts_ < kAttempts ? admission::moves_for_plant(*view_, wanted_, may_interrupt_) : std::nullopt;
    if (!moves || moves->empty()) return false;
    if (options_.dry_run) {
      for (const ledger::Move& move : *moves) moved_.insert(move.id);
      answer(call, view_->revision, view_->plant_version, renumber(*view_->plant, wanted_));
      return true;
    }
    ledger::Decide decide{.plant_version = view_->plant_version, .moves = std::move(*moves)};
    call.ask(controller::Write{.command = {std::move(decide)}, .progress = call.progress},
             [self = shared_from_this()](Call& call, auto& reply) {
               self->moved_.insert(reply.moved.begin(), reply.moved.end());
               self->attempt(call);
             });
    return true;
  }

  [[nodiscard]] std::string describe(const Layout& layout) const {
    std::string text = "plant\n" + api::describe(options_.if_match) + (may_interrupt_ ? "interrupt\n" : "");
    format::write_layout(text, layout);
    return text;
  }

  // A key that was stored before release 0.4.0 knows its request by the profiles in the order given. Release 0.5.0
  // sorted them, but left each stall its number, and so another profile. Today's form of a plant with stalls has a
  // mark, so that those two forms of another plant cannot match it.
  [[nodiscard]] std::string canonical() const {
    if (std::string as_given = describe(wanted_); first_use_ == options_.claim(as_given)) return as_given;
    std::string former = describe(with_sorted_profiles(wanted_, false));
    const auto has_stall = [](const Node& node) { return node.stall.has_value(); };
    if (std::ranges::none_of(wanted_.nodes, has_stall) || first_use_ == options_.claim(former)) return former;
    return describe(with_sorted_profiles(wanted_, true)) + "with stalls\n";
  }

  void write(Call& call, Action action) {
    const bool can_race = std::holds_alternative<ledger::SetPlant>(action);
    controller::Write request = options_.write(std::move(action), [this] { return canonical(); });
    call.ask_anyway(std::move(request), [self = shared_from_this(), can_race](Call& call, auto& reply) {
      self->conclude(call, reply, can_race);
    });
  }

  void conclude(Call& call, const controller::Reply& reply, bool can_race) {
    if (reply.refusal && can_race && reply.refusal->reason == Reason::stale_revision) {
      if (++attempts_ < kAttempts) return attempt(call);
      return call.refuse(Reason::busy, "grants keep being made on the parts that would change; cordon them first");
    }
    if (reply.refusal) return call.refuse(*reply.refusal, reply.plant.get(), reply.revision);
    if (!reply.repeated)
      return answer(call, reply.revision, view_->plant_version + (can_race ? 1 : 0), change_->next->layout());
    // The ledger does not keep what the first attempt changed, so the differences are those that it shows now.
    call.with_ledger([self = shared_from_this(), revision = reply.revision](Call& call, const ledger::View& now) {
      self->answer(call, revision, now->plant_version, now->plant->layout(), true);
    });
  }

  void answer(Call& call, Revision revision, std::uint64_t version, const Layout& after, bool repeated = false) const {
    const Layout& before = view_->plant->layout();
    std::string text = json([&](Object& out) {
      out.add("revision", revision).add("version", version).add("changed", after != before).add("repeated", repeated);
      add_difference(out, "nodes", before, after, &Layout::nodes);
      add_difference(out, "links", before, after, &Layout::links);
      if (!moved_.empty()) out.list("moved", moved_);
    });
    call.answer(std::move(text), version);
  }

  const WriteOptions options_;
  const bool may_interrupt_;
  const Layout wanted_;
  int attempts_ = 0;
  std::set<std::string> moved_;
  ledger::View view_;
  std::optional<ledger::Claim> first_use_;  // of its key
  PlantChangePtr change_;
};

void add_removed_nodes(std::string& text, const Plant& plant) {
  std::vector<std::string_view> edges;
  std::vector<std::string_view> devices;
  for (const Node& node : plant.nodes()) {
    if (node.removed && node.kind != NodeKind::network_switch && !plant.find_node(node.id))
      (node.kind == NodeKind::edge ? edges : devices).push_back(node.id);
  }
  Object::reopen(text).list("removed_edge_nodes", edges).list("removed_devices", devices);
}

}  // namespace

void get_plant(Call& call) {
  call.with_ledger([with_removed = call.target.flag("removed")](Call& call, const ledger::View& view) {
    std::string out;
    format::write_layout(out, view->plant->layout());
    if (with_removed) add_removed_nodes(out, *view->plant);
    call.answer(std::move(out), view->plant_version);
  });
}

void put_plant(Call& call) { std::make_shared<PlantPut>(call)->attempt(call); }

void get_backup(Call& call) {
  call.with_ledger([](Call& call, const ledger::View& view) {
    call.ask(controller::ReadCluster{.with_view = false}, [view](Call& call, controller::Reply& reply) {
      call.answer({200,
                   call.context.service.backup(*view, health::median_wall_us(*view, reply.cluster->members)),
                   "application/octet-stream",
                   {{"ETag", fmt::format("\"{}\"", view->revision)}}});
    });
  });
}

}  // namespace hollowmere::api
