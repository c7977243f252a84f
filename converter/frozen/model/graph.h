#pragma once

// A spec as a graph, with its defaults filled in. A line is a graph with one source and one sink.

#include <absl/container/inlined_vector.h>
#include <cstdint>

#include "converter/frozen/model/spec.h"

namespace frozen {

using Sources = absl::InlinedVector<Source, 4>;
using Sinks = absl::InlinedVector<Sink, 4>;
using Messages = absl::InlinedVector<Message, 4>;
using Ends = absl::InlinedVector<NodeIndex, 4>;

// In the spec's order. Each sink has its `from` and its `deadline_us`.
Sources sources_of(const Spec& spec);
Sinks sinks_of(const Spec& spec);
// The nodes of the sources and then of the sinks, each once.
Ends ends_of(const Spec& spec);

// Each is from a source or from an earlier stage.
Messages inputs_of(const Spec& spec, std::size_t stage);
// How many of its inputs a stage cannot do without.
std::size_t inputs_needed(const Spec& spec, std::size_t stage);

bool has_message(const Spec& spec, Message message);
// The payload of one of the spec's messages.
std::int32_t bytes_of(const Spec& spec, Message message);

// Whether it states anything that only a graph can: further sources or sinks, names, inputs or a sink's own deadline.
bool has_graph_form(const Spec& spec);
// Whether it means the same as a spec without all that, apart from the names of its stages.
bool is_line(const Spec& spec);

}  // namespace frozen
