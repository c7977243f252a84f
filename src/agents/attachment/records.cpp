#include "attachment/records.h"

#include <fmt/format.h>
#include <linux/sockios.h>
#include <sys/ioctl.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <array>
#include <bit>
#include <cstring>

#include "base/check.h"
#include "base/descriptor.h"
#include "base/error.h"
#include "format/fields.h"

namespace hollowmere::attachment {
namespace {

static_assert(static_cast<int>(Role::sink) == HM_SINK && static_cast<int>(Cause::nothing) == HM_NOTHING);

// Half of it holds the largest batch.
constexpr std::size_t kWideReach = 2 * kLargestFrame * HM_MOST_FRAMES;

// Linux allows no more in a time namespace.
constexpr Micros kMostClockOffset = INT64_MAX / 1'000;

template <typename Record>
Record copy_of(std::string_view bytes) {
  Record record{};
  std::memcpy(&record, bytes.data(), bytes.size());
  return record;
}

std::string name_in(std::span<const char> field) {
  std::string name(field.data(), strnlen(field.data(), field.size()));
  if (name.empty() || name.size() == field.size()) throw InputError("a name is empty or too long");
  return name;
}

// A limit on the size of files holds for shared memory too, and Linux kills a process that goes past it. A stage can do
// with less than it asks for, and then gets a large batch in several parts.
std::size_t within_file_size_limit(std::size_t reach) {
  rlimit limit{};
  CHECK(getrlimit(RLIMIT_FSIZE, &limit) == 0);
  if (limit.rlim_cur < HM_MEMORY_BYTES) {
    throw InputError(fmt::format(
        "the agent's limit on file size (ulimit -f, or LimitFSIZE=) is below the {} MiB that shared memory needs",
        HM_MEMORY_BYTES >> 20));
  }
  return std::min<std::size_t>(reach, std::bit_floor(limit.rlim_cur));
}

Attach read_attach(const hm_attach_record& record) {
  if (record.version != HM_VERSION) {
    throw InputError(fmt::format("this agent speaks version {} of the records", static_cast<int>(HM_VERSION)));
  }
  if (record.role < HM_SOURCE || record.role > HM_SINK) throw InputError("there is no such role");
  Program program{static_cast<Role>(record.role), name_in(record.node), name_in(record.name)};
  // No spec could call it, so it would wait for ever.
  if (const char* fault = format::name_fault(program.name)) throw InputError(fmt::format("the name {}", fault));
  // Only a stage has many frames at once.
  const bool is_wide = record.details == HM_MAPS_ALL && record.role == HM_STAGE;
  return {std::move(program), record.details != 0,
          within_file_size_limit(is_wide ? kWideReach : std::size_t{HM_MEMORY_BYTES})};
}

Ready read_ready(const hm_answer_record& record) {
  if (record.length != HM_STATES_OFFSET) return {.minds_leases = record.outcome == HM_MINDS_LEASES};
  const auto offset_us = static_cast<Micros>(record.number);
  if (offset_us < -kMostClockOffset || offset_us > kMostClockOffset) throw InputError("its clock is out of range");
  // The offset came into the SDK with the leases.
  return {offset_us, true};
}

PushRequest read_push(const hm_push_record& record) {
  if (record.outcome > HM_HAD_NOTHING || record.tag_length > sizeof record.tag || !is_instant(record.taken_us))
    throw InputError("its push makes no sense");
  return {static_cast<hm_outcome>(record.outcome),
          record.length,
          host_time(record.taken_us),
          {record.tag, record.tag_length},
          {record.recipe, strnlen(record.recipe, sizeof record.recipe)}};
}

}  // namespace

Answer read_answer(const hm_long_answer_record& whole) {
  const hm_answer_record& record = whole.answer;
  const hm_outcome outcome = record.outcome > HM_TOOK_LATE ? HM_GAVE_UP : static_cast<hm_outcome>(record.outcome);
  Answer answer{record.number, outcome, record.length};
  if (whole.has_kept != 0) answer.kept_length = whole.kept_length;
  if (whole.has_taken != 0) answer.taken = host_time(whole.taken_us);
  return answer;
}

Request read_request(std::string_view bytes) {
  if (bytes.size() == sizeof(hm_attach_record)) {
    const auto record = copy_of<hm_attach_record>(bytes);
    if (record.kind == HM_ATTACH) return read_attach(record);
  } else if (bytes.size() == sizeof(hm_answer_record) || bytes.size() == sizeof(hm_long_answer_record)) {
    const auto record = copy_of<hm_long_answer_record>(bytes);
    if (record.answer.kind == HM_READY) return read_ready(record.answer);
    if (record.answer.kind == HM_DONE) return read_answer(record);
  } else if (bytes.size() == sizeof(hm_ring_ready_record)) {
    const auto record = copy_of<hm_ring_ready_record>(bytes);
    if (record.ready.kind == HM_READY && record.board != 0 && record.member < HM_MOST_MEMBERS) {
      Ready ready = read_ready(record.ready);
      std::tie(ready.board, ready.member) = std::pair(record.board, record.member);
      return ready;
    }
  } else if (bytes.size() == sizeof(hm_push_record)) {
    if (const auto record = copy_of<hm_push_record>(bytes); record.kind == HM_PUSH) return read_push(record);
  } else if (bytes.size() == sizeof(std::uint32_t)) {
    if (copy_of<std::uint32_t>(bytes) == HM_BELL) return Bell{};
    if (copy_of<std::uint32_t>(bytes) == HM_WATCH) return Watch{};
  }
  throw InputError("it sent something that is no record");
}

hm_agent_record record_of(hm_kind kind, std::string_view text) {
  hm_agent_record record{.kind = kind};
  text.copy(record.text, sizeof record.text - 1);
  return record;
}

hm_agent_record record_of(hm_kind kind, const Instance& instance, HostTime end) {
  hm_agent_record record = record_of(kind, instance.chain);
  record.instance = micros(instance.name);
  record.release_us = micros(instance.release);
  record.finish_by_us = micros(end);
  record.period_us = micros(instance.period);
  return record;
}

void set_tag(hm_agent_record& record, const std::optional<std::string>& tag) {
  if (!tag) return;
  record.subject = HM_OF_PART;
  record.tag_length = tag->copy(record.tag, HM_TAG_BYTES);
}

hm_origin_record record_of(const Origin& origin, std::size_t input_offset) {
  hm_origin_record record{input_offset, origin.input.size(), static_cast<std::uint32_t>(origin.cause), origin.stage};
  origin.name.copy(record.name, sizeof record.name - 1);
  origin.node.copy(record.node, sizeof record.node - 1);
  return record;
}

bool send_record(int socket, const hm_agent_record& record, bool with_details, std::span<const int> descriptors) {
  iovec part{const_cast<hm_agent_record*>(&record),
             with_details ? sizeof record : offsetof(hm_agent_record, origins_offset)};
  msghdr message{.msg_iov = &part, .msg_iovlen = 1};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(2 * sizeof(int))> control{};
  if (!descriptors.empty()) {
    CHECK(descriptors.size() == 2);
    message.msg_control = control.data();
    message.msg_controllen = control.size();
    cmsghdr* rights = CMSG_FIRSTHDR(&message);
    rights->cmsg_len = CMSG_LEN(descriptors.size_bytes());
    rights->cmsg_level = SOL_SOCKET;
    rights->cmsg_type = SCM_RIGHTS;
    std::memcpy(CMSG_DATA(rights), descriptors.data(), descriptors.size_bytes());
  }
  return sendmsg(socket, &message, MSG_DONTWAIT | MSG_NOSIGNAL) >= 0;
}

// The kernel tells only of the memory that they take, so one is weighed first.
std::size_t unread_records(int socket) {
  const auto queued = [](int sender) {
    int bytes = 0;
    ioctl(sender, SIOCOUTQ, &bytes);
    return static_cast<std::size_t>(bytes);
  };
  thread_local std::size_t each = 0;
  if (std::array<int, 2> ends{}; each == 0 && socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()) == 0) {
    const Descriptor sender(ends[0]);
    const Descriptor receiver(ends[1]);
    if (send_record(ends[0], {}, true)) each = queued(ends[0]);
  }
  const std::size_t bytes = queued(socket);
  return each == 0 ? bytes : (bytes + each - 1) / each;
}

}  // namespace hollowmere::attachment
