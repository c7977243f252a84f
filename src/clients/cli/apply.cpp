#include <absl/container/flat_hash_map.h>
#include <filesystem>

#include "base/error.h"
#include "cli/changeover.h"
#include "cli/files.h"
#include "cli/other_plant.h"
#include "cli/selection.h"
#include "cli/terminal.h"
#include "cli/timed.h"
#include "cli/undo_file.h"
#include "format/document.h"

namespace hollowmere::cli {
namespace {

using Effect = Changeover::Effect;

client::Changes load_files(const Arguments& arguments, const Plant& plant) {
  client::Changes changes = load_chain_files(arguments, plant);
  changes.atomic = changes.atomic || arguments.has("--atomic");
  if (!arguments.has("--at")) {
    const auto now = std::ranges::find(changes.list, false, &client::Change::is_timed);
    if (changes.at.empty() || now == changes.list.end()) return changes;
    throw InputError(
        harmless(fmt::format("some of these changes are set for {}, and others, such as that of {}, name no time. "
                             "Apply them apart, or give --at to set them all",
                             local_time_text(changes.at), now->id)));
  }
  const std::string at = wall_time_of(arguments.text("--at"));
  if (!changes.at.empty() && instant_of(changes.at) != instant_of(at))
    throw InputError(fmt::format("--at differs from the file's own time, which is {}", local_time_text(changes.at)));
  changes.at = at;
  // An undo lets the chains that it brings back take the room of their successors, which only matters if they need it.
  for (client::Change& change : changes.list) change.interrupt &= !change.is_saved || change.if_match != 0;
  return changes;
}

bool interrupts(const client::Changes& changes) {
  return std::ranges::any_of(changes.list,
                             [](const client::Change& change) { return change.spec && change.interrupt; });
}

// Other than by a retire and then a put, which is all that one change can take.
bool names_an_id_again(const client::Changes& changes) {
  absl::flat_hash_map<std::string_view, const client::Change*> last;
  return std::ranges::any_of(changes.list, [&](const client::Change& change) {
    const client::Change* before = std::exchange(last[change.id], &change);
    return before != nullptr && (before->spec || !change.spec);
  });
}

client::Changes asked_for(const Arguments& arguments, const Plant& plant) {
  if (!arguments.has("--file")) throw InputError("name a file with -f, or give -f - for standard input");
  if (arguments.has("--prune") && !arguments.has("--selector"))
    throw InputError("--prune needs -l, which says what these files are in charge of");
  return load_files(arguments, plant);
}

// In one of the folders, the next run would take it for chains, and make its changes.
void require_a_file_apart(const Arguments& arguments, const char* option) {
  if (!arguments.has(option)) return;
  if (arguments.text(option).empty()) throw InputError(fmt::format("{}: name a file", option));
  for (const std::string& folder : arguments.list("--file")) {
    if (!client::stands_for(folder, arguments.text(option))) continue;
    throw InputError(
        fmt::format("{}: {} would be read with the folder {} from now on; put it elsewhere, or start its "
                    "name with a dot",
                    option, arguments.text(option), folder));
  }
}

// An undo file or a saved plan may take the place of another.
void require_no_loss_of_input(const Arguments& arguments, const char* option, const client::Changes& changes) {
  if (!arguments.has(option) || std::ranges::all_of(changes.list, &client::Change::is_saved)) return;
  for (const std::string& file : arguments.list("--file")) {
    if (std::error_code absent; !std::filesystem::equivalent(file, arguments.text(option), absent)) continue;
    throw InputError(
        fmt::format("{}: that would overwrite {}, which has your chains; name another file", option, file));
  }
}

// The same however much of it has been made.
std::string identity_of(const Arguments& arguments, const client::Changes& changes, const Plant& plant) {
  if (!arguments.has("--undo")) return {};
  return fmt::format("{}\n{}\n{}", arguments.text("--selector"), arguments.has("--prune"),
                     client::write_changeover({changes.list}, plant));
}

client::Changes changes_of(const Arguments& arguments, client::Client& client, const Plant& plant,
                           client::Changes changes) {
  select_changes(arguments, client, plant, arguments.has("--prune"), changes);
  changes.make_room = changes.make_room || arguments.has("--make-room");
  for (client::Change& change : changes.list) change.interrupt = change.interrupt || arguments.has("--interrupt");
  if (!changes.at.empty() && interrupts(changes))
    throw InputError("a timed changeover reserves beside the chains that run until then, so it cannot interrupt them");
  return changes;
}

// Prints what became of the changes. An error is thrown only if it may be taken to mean that none was made. Otherwise
// it gives the exit code.
std::optional<int> make(const Arguments& arguments, Changeover& changeover, Changeover::Patience patience) {
  try {
    changeover.apply(patience);
  } catch (const client::ApiError& error) {
    if (!changeover.has_been_answered()) throw;
    changeover.print(arguments.json());
    complain(harmless(fmt::format("it got only as far as listed: {}. Run it again to finish", message_of(error))));
    return error.outcome_unknown() ? kOutcomeUnknown : kFailed;
  }
  changeover.print(arguments.json());
  print_unconfirmed(changeover.unconfirmed());
  return std::nullopt;
}

// Before anything is sent this goes by what is asked, and afterwards by what has been done.
bool continues_other(const UndoFile& file, const Changeover& changeover) {
  return changeover.corrects(file.other()) || changeover.mends_a_refusal(file.other(), file.refused_in_other());
}

// The changes have been made, so a failure here is no bad input.
bool finish_undo(const Arguments& arguments, UndoFile& file, const Changeover& changeover) try {
  file.take_over_other(continues_other(file, changeover));
  const client::Changes undo = changeover.undo(file.unfinished());
  if (!file.finish(undo, changeover.changes_some(), changeover.needs_another_run(), changeover.refused_puts()))
    return true;
  remark(fmt::format("`hollowmere apply -f {}` puts things back{}{}.", arguments.text("--undo"),
                     undo.atomic ? "" : ", one by one",
                     changeover.is_timed() ? " after the switch, and `hollowmere cancel` before it" : ""));
  return true;
} catch (const InputError& error) {
  complain(error.what());
  return false;
}

using Job = int (*)(const Arguments&, client::Client&, const PlantPtr&, client::Changes);

// Only the controllers can tell whether an undo books or frees too much for one decision, and only when it is sent.
int run_on_files(const Arguments& arguments, const char* output, Job job) {
  require_a_file_apart(arguments, output);
  client::Client client(settings_of(arguments));
  const PlantPtr plant = client::fetch_plant_with_removed(client);
  client::Changes changes = asked_for(arguments, *plant);
  require_no_loss_of_input(arguments, output, changes);
  if (changes.is_undo && changes.at.empty() && !arguments.has("--atomic")) {
    try {
      return job(arguments, client, plant, changes);
    } catch (const client::ApiError& error) {
      if (error.status() != 413) throw;
    }
    remark("This undo is too large to be all or nothing, so its changes go one by one.");
    changes.atomic = false;
  }
  return job(arguments, client, plant, std::move(changes));
}

int apply_changes(const Arguments& arguments, client::Client& client, const PlantPtr& plant, client::Changes changes) {
  const bool waits = !arguments.has("--no-wait");
  const Changeover::Patience patience{arguments.duration("--timeout"), waits};
  UndoFile undo(arguments.text("--undo"), identity_of(arguments, changes, *plant), plant);
  Changeover changeover(client, plant, changes_of(arguments, client, *plant, std::move(changes)));
  changeover.require_fresh();
  undo.take_over_other(continues_other(undo, changeover));
  if (arguments.has("--undo")) undo.begin(changeover.undo(undo.unfinished()));
  try {
    if (const std::optional<int> code = make(arguments, changeover, patience)) return *code;
  } catch (const client::ApiError& error) {
    if (!error.outcome_unknown()) undo.abandon();
    throw;
  }
  if (arguments.has("--undo") && !finish_undo(arguments, undo, changeover)) return kFailed;
  if (changeover.is_timed() && changeover.has_attached_specs()) mention_missing_programs(client);
  const std::size_t late = waits ? changeover.not_running() : 0;
  if (late > 0)
    complain(fmt::format("{} admitted, but not {}; `hollowmere explain CHAIN` says why", counted(late, "chain"),
                         changeover.is_timed() ? "ready" : "running"));
  if (changeover.count(Effect::refused) + changeover.count(Effect::undone) > 0) return kRefused;
  const bool is_open = !changeover.unconfirmed().awaited.empty() || (waits && changeover.is_unfinished());
  return is_open || late + changeover.count(Effect::kept) > 0 ? kFailed : kOk;
}

int apply(const Arguments& arguments) {
  static_cast<void>(arguments.duration("--timeout"));  // a bad one is reported before any controller is asked
  return run_on_files(arguments, "--undo", apply_changes);
}

int plan_changes(const Arguments& arguments, client::Client& client, const PlantPtr& plant, client::Changes changes) {
  changes = changes_of(arguments, client, *plant, std::move(changes));
  const std::string saved = arguments.text("--save");
  const bool can_be_atomic = fit_one_call(changes, *plant) && !names_an_id_again(changes);
  changes.atomic = changes.atomic || (!saved.empty() && can_be_atomic);
  Changeover changeover(client, plant, std::move(changes));
  changeover.require_fresh();
  changeover.plan();
  changeover.print(arguments.json());
  if (changeover.count(Effect::refused) > 0) {
    if (!saved.empty()) complain("a plan with refusals is not saved");
    return kRefused;
  }
  if (!saved.empty()) {
    format::save_text(saved, changeover.pinned());
    remark(
        fmt::format("`hollowmere apply -f {}` makes these changes, unless one of their specs changes first.", saved));
  }
  return changeover.changes_some() ? kFaultOrChanges : kOk;
}

int plan(const Arguments& arguments) {
  return arguments.has("--plant") ? plan_on_plant(arguments) : run_on_files(arguments, "--save", plan_changes);
}

int retire(const Arguments& arguments) {
  const bool selects = arguments.has("--selector");
  if (!arguments.has("CHAIN") && !arguments.has("--file") && !selects)
    throw InputError("name the chains, their file with -f, or their labels with -l");
  if (arguments.has("CHAIN") && selects) throw InputError("-l picks the chains, so it cannot go with ids");
  const Micros timeout_us = arguments.duration("--timeout");
  client::Client client(settings_of(arguments));
  const PlantPtr plant = client::fetch_plant_with_removed(client);
  client::Changes changes = load_files(arguments, *plant);
  for (const std::string& id : std::set(changes.left_out.begin(), changes.left_out.end())) changes.list.push_back({id});
  select_changes(arguments, client, *plant, false, changes);
  // A put's condition is about the spec that it was to replace.
  for (client::Change& change : changes.list)
    change =
        change.spec ? client::Change{change.id} : client::Change{change.id, nullptr, change.if_match, change.if_spec};
  if (selects && !arguments.has("--file")) {
    changes.statuses = fetch_selected(client, arguments);
    for (const boost::json::value& status : changes.statuses)
      pin(changes.list.emplace_back(client::Change{client::text_of(status, "id")}), status, *plant);
  }
  for (const std::string& id : arguments.list("CHAIN")) changes.list.push_back({id});
  Changeover changeover(client, plant, std::move(changes));
  if (const boost::json::array unknown = changeover.unknown();
      !unknown.empty() && !arguments.has("--ignore-not-found")) {
    throw InputError(fmt::format("no such chain: {}. Nothing was retired", harmless(some_of(unknown))));
  }
  // A source that has not confirmed the instant may go on sending after it.
  if (const std::optional<int> code = make(arguments, changeover, {timeout_us, changeover.is_timed()})) return *code;
  if (changeover.count(Effect::refused) > 0) return kRefused;
  return changeover.unconfirmed().awaited.empty() && !(changeover.is_timed() && changeover.is_unfinished()) ? kOk
                                                                                                            : kFailed;
}

const Option kFile{
    "-f,--file",
    "Specs, changes or a saved plan, in JSON, JSON lines or YAML; a directory of them; - is standard input",
    Option::list};
const Option kAtomic{"--atomic", "All or nothing", Option::flag};
const Option kInterrupt{
    "--interrupt", "Let a change reuse its chains' old room if it has to, with a gap and no way back", Option::flag};
const Option kMakeRoom{"--make-room", "Move other chains, with no lost cycle, so that these fit", Option::flag};

const Option kPrune{"--prune", "Retire the chains that -l picks and the files do not name, unless a spec is refused",
                    Option::flag};
const Option kAt{"--at", "Reserve now, and switch all at once at this time: 06:00, '2031-05-04 06:00' or +10m"};

const Registration kApply({
    "Chains",
    "apply",
    "Admit, move and retire the chains of a file, and wait until they run",
    with_connection({kFile,
                     kAtomic,
                     kInterrupt,
                     kMakeRoom,
                     kSelector,
                     kPrune,
                     kAt,
                     {"--undo", "Write a file that `apply -f` takes to put things back"},
                     {"--no-wait", "Return as soon as they are admitted", Option::flag},
                     {"--timeout", "How long to wait for them to run", Option::optional, "5m"},
                     kMessage}),
    apply,
});

const Registration kPlan({
    "Chains",
    "plan",
    "Show what `apply` would do, and reserve nothing; exit 1 if something would change",
    with_connection({kFile,
                     kAtomic,
                     kInterrupt,
                     kMakeRoom,
                     other_plant_option(),
                     kSelector,
                     kPrune,
                     kAt,
                     {"--save", "Write a plan that `apply -f` makes whole, or refuses as stale"}}),
    plan,
});

const Registration kRetire({
    "Chains",
    "retire",
    "End chains and free their budgets",
    with_connection({{"CHAIN", "Their ids", Option::list},
                     kMessage,
                     {"-f,--file", "Or a file, as for `apply`: every chain that it names", Option::list},
                     kAtomic,
                     kSelector,
                     {"--at", "Let them run until this time: 06:00, '2031-05-04 06:00' or +10m"},
                     {"--timeout", "How long to wait for their sources to confirm it", Option::optional, "10s"},
                     {"--ignore-not-found", "An unknown id is no error", Option::flag}}),
    retire,
});

}  // namespace
}  // namespace hollowmere::cli
