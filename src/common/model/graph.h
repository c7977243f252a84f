#pragma once

// A spec as a graph, with its defaults filled in. A line is a graph with one source and one sink.

#include <absl/container/inlined_vector.h>
#include <cstdint>

#include "model/spec.h"

namespace hollowmere {

inline constexpr std::size_t kMaxSources = 16;
inline constexpr std::size_t kMaxGraphStages = 24;
inline constexpr std::size_t kMaxSinks = 8;
inline constexpr std::size_t kMaxPaths = 256;  // from a source to a sink

using Sources = absl::InlinedVector<Source, 4>;
using Sinks = absl::InlinedVector<Sink, 4>;
using Messages = absl::InlinedVector<Message, 4>;
using Ends = absl::InlinedVector<NodeIndex, 4>;

// In the spec's order. Each sink has its `from`, its `deadline_us` and its `deliver_at_us`.
Sources sources_of(const Spec& spec);
Sinks sinks_of(const Spec& spec);
// The nodes of the sources and then of the sinks, each once.
Ends ends_of(const Spec& spec);

// What a stage's program gets as inputs. Each is from a source or from an earlier stage.
Messages frame_inputs_of(const Spec& spec, std::size_t stage);
// All messages that a stage waits for: those, and last the return of its state if it has one (model/state.h).
Messages inputs_of(const Spec& spec, std::size_t stage);
// How many of its inputs a stage cannot do without.
std::size_t inputs_needed(const Spec& spec, std::size_t stage);

// Whether the second message is the first, or is made from it.
bool leads_to(const Spec& spec, Message from, Message to);

bool has_message(const Spec& spec, Message message);
// The most that a program may put into one of the spec's messages.
std::int32_t program_bytes_of(const Spec& spec, Message message);
// The whole payload of that message, with the states that it holds.
std::int32_t bytes_of(const Spec& spec, Message message);

// Whether it states anything that only a graph can: further sources or sinks, names, inputs, a sink's own deadline or
// state.
bool has_graph_form(const Spec& spec);
// Whether it means the same as a spec without all that, apart from the names of its stages.
bool is_line(const Spec& spec);

}  // namespace hollowmere
