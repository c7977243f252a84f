// What a user's process sends to its agent.

#include <algorithm>

#include "attachment/records.h"
#include "attachment/rig.h"
#include "base/check.h"
#include "fuzz/target.h"

namespace hollowmere::fuzz {
namespace {

using attachment::Cause;
using attachment::Role;

template <typename Record>
std::string bytes_of(const Record& record) {
  return {reinterpret_cast<const char*>(&record), sizeof record};
}

void read_record(std::string_view bytes) { attachment::read_request(bytes); }

std::vector<std::string> record_seeds() {
  return {bytes_of(hm_attach_record{HM_ATTACH, HM_VERSION, HM_STAGE, 0, "edge", "surface"}),
          bytes_of(hm_answer_record{HM_READY}), bytes_of(hm_answer_record{HM_DONE, 0, 1, 8})};
}

// A stage sends the bytes as answers. Each of its turns must end once, and a bystander's must end well.
void hold_session(std::string_view bytes) {
  static attachment::Rig rig;
  static const attachment::Program kWild{Role::stage, "edge", "wild"};
  static const attachment::Program kTame{Role::stage, "edge", "tame"};
  static hm_program& wild = rig.open(kWild);
  static hm_program& tame = rig.attach(kTame);
  constexpr std::size_t kRoom = 64;
  std::vector<int> ends(1);
  const auto call = [&](const attachment::Program& program, Micros time) {
    const HostTime finish_by = rig.now + Duration(time);
    rig.agent->call(program, {.tag = ends.size() - 1, .finish_by = finish_by, .output_bytes = kRoom}, rig.now);
  };
  const auto poll = [&] {
    for (const attachment::Done& done : rig.poll(Duration(kMillisecond)).done) {
      CHECK(done.output.size() <= kRoom && (done.tag != 0 || done.cause == Cause::none));
      ++ends.at(done.tag);
    }
  };
  rig.greet(wild);
  call(kTame, kSecond);
  for (bytes = bytes.substr(0, 16 * sizeof(hm_answer_record)); !bytes.empty();) {
    const std::string_view record = bytes.substr(0, sizeof(hm_answer_record));
    bytes.remove_prefix(record.size());
    ends.push_back(0);
    call(kWild, static_cast<Micros>(ends.size() % 3) * kMillisecond + 1);
    send(wild.socket, record.data(), record.size(), MSG_NOSIGNAL);
    poll();
  }
  hm_turn turn;
  CHECK(hm_next(&tame, &turn, 0) == 1);
  hm_done(&tame, kRoom);
  hm_close(&wild);
  poll();
  CHECK(std::ranges::all_of(ends, [](int count) { return count == 1; }) && rig.agent->ready(kWild) == 0);
}

std::vector<std::string> session_seeds() {
  std::string answers;
  for (std::uint64_t turn = 1; turn <= 6; ++turn)
    answers += bytes_of(hm_answer_record{HM_DONE, turn == 2, turn, 16 * turn});
  return {answers};
}

const Registration kRecord("attachment_record", {read_record, record_seeds});
const Registration kSession("attachment_session", {hold_session, session_seeds});

}  // namespace
}  // namespace hollowmere::fuzz
