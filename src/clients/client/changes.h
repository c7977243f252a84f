#pragma once

// The files that `apply`, `plan` and `retire` take.

#include <boost/json/value.hpp>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "model/chain.h"

namespace hollowmere::client {

// A chain's timed change, as its status has it.
struct Next {
  std::string at;  // in RFC 3339
  SpecPtr spec;    // null retires it
  bool adds = false;
  std::string grants;   // as Change::grants
  ChangeId change = 0;  // that it was a part of where the file was made
};

// An item of a changeover's `if_chains`.
struct Condition {
  std::string id;
  std::string_view is;  // "in_force", "tried" or empty
  std::optional<Revision> unchanged_since;
};

struct Change {
  std::string id;
  SpecPtr spec;  // null retires it
  std::optional<Revision> if_match;
  SpecPtr if_spec;
  bool interrupt = false;
  std::string grants;   // the JSON members "grants" and "fallbacks" that it had where the file was made; may be empty
  bool pruned = false;  // no file asks for this retire
  bool is_declared = false;   // a file says what the chain is, with no `op`, and so may name it only once
  std::optional<Next> next;   // it is to have this afterwards
  bool is_successor = false;  // chains are to be pruned once it runs
  bool is_apart = false;      // in an atomic changeover: it comes after the others, which stand if it is refused
  bool may_wait = false;      // as in the API: without a place, its chain waits to be readmitted
  bool is_timed = false;      // its own file has named the time
  // It is from a saved plan or an undo file, and so may end or replace no other timed change than `if_next`.
  bool is_saved = false;
  std::optional<Next> if_next;

  // Nothing is put before its time.
  [[nodiscard]] bool waits() const { return spec && next && next->adds; }
};

struct Changes {
  std::vector<Change> list;
  bool atomic = false;
  bool make_room = false;
  bool is_undo = false;                         // so it may be made one by one, if it is too large to be atomic
  std::string at;                               // in RFC 3339; empty for now
  boost::json::array statuses;                  // of some of their chains, if those have just been read
  std::int32_t cycle_us = 0;                    // for a file that is kept: the period of the specs that name none
  std::vector<std::string> removed_edge_nodes;  // likewise: those that its specs may still allow
  std::vector<std::string>
      left_out;  // a list names them, but they cannot be put: they are retiring, or lack their nodes
  std::vector<Condition> if_chains;
};

// Adds the changes of a file, or of standard input for "-", in JSON, JSON lines or YAML. It holds a spec, a status or a
// change; a list of them; a changeover; or a ledger. A directory stands for all such files in and below it, by name.
// Throws InputError, naming the file and the place.
void load_changes(const std::string& path, const Plant& plant, Changes& changes);
// Whether `path` is a directory that stands for that file, or would once it is there.
bool stands_for(const std::string& path, const std::string& file);
// Of several, whose mistakes are all reported at once.
Changes load_changes(std::span<const std::string> paths, const Plant& plant);
// For a file that has been read already. Errors do not name it.
void parse_changes(std::string_view text, std::string_view path, const Plant& plant, Changes& changes);

// The put that gives a chain the spec and the grants of its status again. Throws InputError if the plant has changed so
// that no put could.
Change change_to(const boost::json::value& status, const Plant& plant);

// Throws InputError likewise.
std::optional<Next> next_of(const boost::json::value& status, const Plant& plant);

// With a line for each change. If none has a `next` or an `if_next`, or is apart, it is a body for POST
// /v1/changeovers.
std::string write_changeover(const Changes& changes, const Plant& plant);

}  // namespace hollowmere::client
