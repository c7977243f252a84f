#include "frames/manifest.h"

#include <algorithm>

#include "base/codec.h"

namespace hollowmere::carrier {
namespace {

struct Head {
  Micros series = 0;
  Micros follows_us = 0;
  Micros ends_us = 0;
  std::uint64_t count = 0;
  std::uint16_t recipe = 0;
  PACKED_FIELDS;
};

// Times that count back from a later one take fewer bytes.
struct SentPart {
  Micros instance_before_us = 0;  // the message's
  Micros taken_before_us = 0;     // its instance
  Fate fate = Fate::on_time;
  bool is_beyond_rate = false;
  std::string tag;
  PACKED_FIELDS;
};

}  // namespace

void Manifest::add(Part part) {
  ++count;
  parts.push_back(std::move(part));
}

// The newest part comes first.
std::string Manifest::encode(Micros instance_us) {
  std::string bytes;
  Encoder encoder(bytes);
  encoder.put(Head{series, follows_us, ends_us, count, recipe});
  for (auto part = parts.rbegin(); part != parts.rend(); ++part) {
    const std::size_t size = bytes.size();
    encoder.put(SentPart{instance_us - part->instance_us, part->instance_us - part->taken_us, part->fate,
                         part->is_beyond_rate, part->tag});
    if (bytes.size() <= kMostManifestBytes) continue;
    bytes.resize(size);
    parts.erase(parts.begin(), part.base());
    break;
  }
  return bytes;
}

const Part* Manifest::frame_of(Micros instance_us) const {
  const auto is_sent = [&](const Part& part) { return part.instance_us == instance_us && part.fate == Fate::on_time; };
  const auto found = std::ranges::find_if(parts, is_sent);
  return found == parts.end() ? nullptr : &*found;
}

std::optional<Manifest> manifest_of(const Message& message) try {
  if (message.manifest.empty()) return std::nullopt;
  Decoder decoder(message.manifest);
  const auto head = decoder.get<Head>();
  Manifest manifest{head.series, head.follows_us, head.ends_us, head.count, {}, head.recipe};
  while (!decoder.done()) {
    auto sent = decoder.get<SentPart>();
    if (!is_instant(sent.instance_before_us) || !is_instant(sent.taken_before_us) || sent.fate > Fate::on_time ||
        sent.tag.size() > kMaxTagBytes || manifest.parts.size() == manifest.count)
      return std::nullopt;
    const Micros instance_us = message.label.taken_us - sent.instance_before_us;
    manifest.parts.push_front(
        {instance_us, instance_us - sent.taken_before_us, sent.fate, sent.is_beyond_rate, std::move(sent.tag)});
  }
  return manifest;
} catch (const DecodeError&) {
  return std::nullopt;
}

}  // namespace hollowmere::carrier
