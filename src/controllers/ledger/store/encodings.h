#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "base/codec.h"

namespace hollowmere::ledger {

// The encodings of a page of items, in little space. They are compressed a block at a time, so that reading one takes
// microseconds. A large item repeats its spec for each grant, and most of what earlier items said, further apart than
// the compressor looks. So it is cut into pieces, and a piece that the page has already is only referred to.
class Encodings {
 public:
  // `append` is called for each position in turn.
  Encodings(std::size_t count, const std::function<void(std::size_t at, std::string& out)>& append);
  // Reads what `save` wrote. Throws DecodeError, and so does reading an item that was damaged.
  explicit Encodings(Decoder& in);

  void save(Encoder& out) const { out.put(stored_); }

  [[nodiscard]] std::size_t size() const { return stored_.ends.size(); }
  [[nodiscard]] std::size_t compressed_bytes() const;
  void append_to(std::string& out, std::size_t at) const;

 private:
  struct Stored {
    std::vector<std::string> blocks;  // the compressed text
    std::vector<std::uint64_t> ends;  // of what each item added to the text
    // For each item, 0 if that is the item itself. Otherwise it ends with so many bytes that list the item's pieces.
    std::vector<std::uint32_t> list_bytes;
    TAGS(blocks = 1, ends = 2, list_bytes = 3);
  };

  void append_text(std::string& out, std::uint64_t begin, std::uint64_t size) const;
  [[nodiscard]] std::string_view block(std::size_t number) const;

  std::uint64_t serial_;
  Stored stored_;
};

}  // namespace hollowmere::ledger
