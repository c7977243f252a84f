#pragma once

namespace hollowmere::self_timing {

struct ByteCosts {
  struct End {
    double parcel_ns = 0;
    double byte_ns = 0;
  };

  End out;  // to seal, cut and write
  End in;   // to read, join, open and put in its place
  double copied_byte_ns = 0;
};

// Sends a message in small parcels and in large ones. Throws std::runtime_error if they do not come.
ByteCosts time_bytes();

}  // namespace hollowmere::self_timing
