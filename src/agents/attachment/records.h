#pragma once

// The records of sdk/hollowmere.h, as the agent reads and writes them.

#include <cstdint>
#include <span>
#include <string_view>
#include <variant>

#include "../../../sdk/hollowmere.h"
#include "attachment/attachments.h"

namespace hollowmere::attachment {

struct Attach {
  Program program;
  bool takes_details = false;
  std::size_t reach = HM_MEMORY_BYTES;  // how much of each memory the process is to use
};

struct Ready {
  std::optional<Micros> clock_offset_us;  // of its time namespace
  bool minds_leases = false;
  std::uint64_t board = 0;  // 0 if it takes no ring
  std::uint16_t member = 0;
};

struct Bell {};

struct Answer {
  std::uint64_t number = 0;
  hm_outcome outcome = HM_MADE;
  std::uint64_t length = 0;
  std::optional<std::uint64_t> kept_length;
  std::optional<HostTime> taken;
};

// As hm_push_record.
struct PushRequest {
  hm_outcome outcome = HM_MADE;
  std::uint64_t length = 0;
  HostTime taken;
  std::string tag;
  std::string recipe;
};

// A sink asks for the words between a triggered chain's parts.
struct Watch {};

using Request = std::variant<Attach, Ready, Answer, Bell, PushRequest, Watch>;
inline constexpr std::size_t kLongestRequest = sizeof(hm_attach_record);

// Throws InputError, with a sentence for the program.
Request read_request(std::string_view bytes);
Answer read_answer(const hm_long_answer_record& whole);

hm_agent_record record_of(hm_kind kind, std::string_view text = {});
hm_agent_record record_of(hm_kind kind, const Instance& instance, HostTime end);

void set_tag(hm_agent_record& record, const std::optional<std::string>& tag);

hm_origin_record record_of(const Origin& origin, std::size_t input_offset);

// Never waits. False if the program has gone, or its socket is full.
bool send_record(int socket, const hm_agent_record& record, bool with_details = false,
                 std::span<const int> descriptors = {});
// How many records the program has yet to take from that socket. With more than one, they must all have details.
std::size_t unread_records(int socket);

}  // namespace hollowmere::attachment
