/* What cameras.c and batcher.c share. */
#pragma once

#include <sched.h>

#include "hollowmere.h"

enum { MOST_CAMERAS = 512, RESULT_BYTES = 128 };

/* Goes before each frame to the batcher. A frame's first 8 bytes are a stamp, with which its result must begin. */
struct head {
  int64_t queue, bytes, deadline_us, arrives_us;
};

static inline struct timespec at(int64_t us) { return (struct timespec){us / 1000000, us % 1000000 * 1000}; }

static inline void sleep_until(int64_t us) {
  const struct timespec end = at(us);
  if (us > hm_now_us()) clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &end, NULL);
}

static inline void go_ahead_of_other_work(void) { sched_setscheduler(0, SCHED_FIFO, &(struct sched_param){5}); }
