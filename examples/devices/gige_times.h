/* Tells the GigE source when a picture was taken, if the camera has triggered itself. */
#ifndef GIGE_TIMES_H
#define GIGE_TIMES_H

#include <arv.h>
#include <stdint.h>

/* More than can wait through one stall. */
enum { CLOCK_PICTURES = 8 };

/* When the last pictures came by this machine's clock, and were taken by the camera's. The newest is the first. */
struct arrivals {
  int count;
  int64_t host_us[CLOCK_PICTURES], camera_us[CLOCK_PICTURES];
};

/* Call this once, before the first picture. */
void begin_watching_for_stalls(void);

/* Returns a time on the clock of hm_now_us(), or 0 if it cannot be known. Give it the pictures in their order. */
int64_t exposed_at(struct arrivals* last, ArvBuffer* picture, int64_t exposure_us);

#endif
