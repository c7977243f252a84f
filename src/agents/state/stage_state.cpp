#include "state/stage_state.h"

#include <algorithm>
#include <boost/endian/conversion.hpp>

#include "base/codec.h"
#include "model/state.h"
#include "simulator/physics.h"

namespace hollowmere::carrier {
namespace {

// A payload's last bytes say how long the encoded states before them are.
constexpr std::size_t kLengthBytes = 4;
// Five numbers of 64 bits, one of 32, the length of the bytes, and the count of the states, all as varints.
static_assert(5 * 10 + 5 + 3 + 1 + kLengthBytes <= kStateHeadBytes);

// From its highest bit, a name holds: whether its node made the parent, 15 bits of its grant, 16 of its node, and a
// hash.
constexpr int kStaysBit = 63;
constexpr int kGrantBit = 48;
constexpr int kNodeBit = 32;

// Each is of another of the stages whose states the message holds, and is no longer than that allows.
bool fit(const StageStates& states, const Flow& flow, hollowmere::Message message) {
  const Spec& spec = *flow.holding.spec;
  const auto is_there = [&](std::size_t stage) {
    const StageState* state = find_state(states, state_key(flow.holding, stage));
    return state != nullptr && std::ssize(state->bytes) <= spec.stages[stage].state_bytes &&
           is_instant(state->instance_us) && is_instant(state->since_us);
  };
  return std::ranges::count_if(states_in(spec, message), is_there) == std::ssize(states);
}

}  // namespace

std::uint64_t state_key(const protocol::HoldingView& holding, std::size_t stage) {
  const std::vector<std::uint64_t>& named = holding.state_identities;
  const std::uint64_t identity = stage < named.size() ? named[stage] : identity_by_position(*holding.spec, stage);
  return simulator::mix(identity) + holding.stateful_since_us;
}

std::uint64_t name_of_state(const protocol::HoldingView& holding, NodeIndex node, Micros instance_us,
                            std::uint64_t parent) {
  const std::uint64_t maker = node & 0xFFFF;
  const std::uint64_t stays = parent != 0 && (parent >> kNodeBit & 0xFFFF) == maker ? 1 : 0;
  const std::uint64_t hash = simulator::mix(simulator::mix(simulator::mix(holding.generation) + node) + instance_us);
  return stays << kStaysBit | (~holding.id & 0x7FFF) << kGrantBit | maker << kNodeBit | hash >> kNodeBit | 1;
}

bool are_unrivalled(const StageStates& states) {
  return std::ranges::all_of(states, [](const StageState& state) { return state.name >> kStaysBit != 0; });
}

bool have_greater_names(const StageStates& states, const StageStates& others) {
  for (const StageState& state : states) {
    const StageState* other = find_state(others, state.key);
    if (other != nullptr && other->name != state.name) return state.name > other->name;
  }
  return false;
}

const StageState* find_state(const StageStates& states, std::uint64_t key) {
  const auto found = std::ranges::find(states, key, &StageState::key);
  return found == states.end() ? nullptr : &*found;
}

attachment::Buffer with_states(const attachment::Buffer& made, const StageStates& states) {
  const std::string encoded = encode(states);
  attachment::Buffer payload(made.size() + encoded.size() + kLengthBytes);
  payload.fill(0, made.bytes());
  payload.fill(made.size(), std::as_bytes(std::span(encoded)));
  std::byte* const end = payload.data() + made.size() + encoded.size();
  boost::endian::store_little_u32(reinterpret_cast<unsigned char*>(end), encoded.size());
  return payload;
}

StageStates take_states(const Flow& flow, Message& message) try {
  const Spec& spec = *flow.holding.spec;
  const hollowmere::Message kind = flow.places[message.label.frame.hop].message;
  if (!message.is_alive() || states_in(spec, kind).empty()) return {};
  std::string_view bytes = message.payload.text();
  if (bytes.size() < kLengthBytes) throw DecodeError("a message lacks its states");
  bytes.remove_suffix(kLengthBytes);
  const std::size_t length =
      boost::endian::load_little_u32(reinterpret_cast<const unsigned char*>(bytes.data() + bytes.size()));
  if (length > bytes.size() || std::cmp_greater(bytes.size() - length, program_bytes_of(spec, kind)))
    throw DecodeError("a message's states have the wrong length");
  auto states = decode<StageStates>(bytes.substr(bytes.size() - length));
  if (!fit(states, flow, kind)) throw DecodeError("a message has the states of other stages");
  message.payload = message.payload.first(bytes.size() - length);
  return states;
} catch (const DecodeError&) {
  message.drop(Fate::lost);
  return {};
}

}  // namespace hollowmere::carrier
