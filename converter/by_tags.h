#pragma once

#include "base/codec.h"
#include "converter/frozen/base/codec.h"

namespace hollowmere::converter {

// Copies a struct field by field, going by the fields' numbers. A released number keeps its meaning, so this is right
// for any struct that has only gained or lost fields. A new field gets its default.
template <class Today, class Old>
Today by_tags(const Old& old) {
  return decode<Today>(frozen::encode(old));
}

template <class Today, class Old>
void copy_by_tags(const Old& old, Today& today) {
  today = by_tags<Today>(old);
}

}  // namespace hollowmere::converter
