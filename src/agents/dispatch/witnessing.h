#pragma once

#include <string_view>

#include "dispatch/exits.h"
#include "dispatch/injector.h"
#include "dispatch/table.h"
#include "state/witness.h"

namespace hollowmere::carrier {

// Shows the witnesses of states each return, and brings them a keeper's notices (Keeper::notice_of).
class Witnessing {
 public:
  Witnessing(Table& table, Witness& witness, Exits& exits, Injector& injector)
      : table_(table), witness_(witness), exits_(exits), injector_(injector) {}

  void show_witness(const Flow& flow, Message returned);
  void tell_witnesses(Witness::Key keeper, const Recollection& notice);
  // Throws DecodeError.
  void take_notice(std::string_view from, const protocol::Frame& frame, std::string_view bytes);

 private:
  void pass_notice(const Flow& flow, std::uint32_t place, const Recollection& notice);

  Table& table_;
  Witness& witness_;
  Exits& exits_;
  Injector& injector_;
};

}  // namespace hollowmere::carrier
