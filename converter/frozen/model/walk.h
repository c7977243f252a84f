#pragma once

// The one way to go through a grant, be it a line or a graph.

#include <absl/container/inlined_vector.h>
#include <optional>
#include <span>
#include <vector>

#include "converter/frozen/model/grant.h"

namespace frozen {

// A hop with its place in the grant, which must outlive it.
class WalkedHop {
 public:
  WalkedHop(const Hop& own, HopIndex place, Message carried, const Wire* wire)
      : hop(&own), index(place), resource(own.resource), message(carried), previous_(place - 1), wire_(wire) {}

  [[nodiscard]] std::span<const Run> runs() const { return hop->runs; }
  [[nodiscard]] bool is_job() const { return !is_link_resource(resource); }
  // Of a job.
  [[nodiscard]] std::size_t stage() const { return stage_of(message); }
  // The earlier hops whose messages it takes: none at a source, and several at a join. Valid while this is.
  [[nodiscard]] std::span<const HopIndex> after() const {
    return wire_ != nullptr ? std::span(wire_->after) : std::span(&previous_, index > 0 ? 1 : 0);
  }

  const Hop* hop;
  HopIndex index;
  ResourceIndex resource;
  Message message;  // that a link carries, or that a job makes

 private:
  HopIndex previous_;
  const Wire* wire_;
};

using Walk = absl::InlinedVector<WalkedHop, 16>;

// Every hop, in the grant's order, so each comes after those that it follows. A line does not store its source, which
// is taken from the spec or the plant.
Walk walk(NodeIndex first_source, const Grant& grant);
inline Walk walk(const Spec& spec, const Grant& grant) { return walk(spec.source, grant); }
inline Walk walk(const Plant& plant, const Grant& grant) {
  return walk(grant.hops.empty() ? NodeIndex() : plant.from(grant.hops.front().resource), grant);
}

// Only the hops that run a stage.
Walk jobs_of(const Grant& grant);

// The hop that brings a sink its message. None if the grant is without that sink.
std::optional<HopIndex> arrival_at(const Plant& plant, const Walk& hops, const Sink& sink);

// Hops in a row, from a source on.
using Path = absl::InlinedVector<HopIndex, 16>;
using Paths = absl::InlinedVector<Path, 1>;

// Every path that ends with this hop.
Paths paths_to(const Walk& hops, HopIndex last);

}  // namespace frozen
