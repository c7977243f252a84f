#pragma once

// A hosted camera sends one picture after the other at its booked pace, and its last one may reach far into the next
// period. A grant that takes over must not want its first picture before that is through.

#include "model/grant.h"
#include "model/plant.h"

namespace hollowmere {

// By how much the first picture on `next` is wanted too soon, if the sources switch from `old` at that instant. It must
// begin a cycle of `old`. At 0 it begins one of `next` too.
Micros picture_overlap_us(const Plant& plant, const Grant& old, const Grant& next, Micros instant_us = 0);

// The first start of a cycle of `old`, from that one on, at which no pictures overlap. If the periods differ, some are
// better than others. Gives the same instant if none within a hyperperiod will do.
Micros first_switch_without_overlap(const Plant& plant, const Grant& old, const Grant& next, Micros instant_us);

}  // namespace hollowmere
