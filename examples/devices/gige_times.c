#include "gige_times.h"

#include <hollowmere.h>

/* The camera's clock may drift from this machine's by one part in so many. */
enum { CLOCK_DRIFT = 5000 };
/* A thread that wakes so often has stalled if it is so much later. The packets that have waited are read within that.
 */
enum { WATCH_EVERY_US = 10000, STALL_US = 30000 };

static _Atomic int64_t awake_us, stall_ended_us;

static gpointer watch_for_stalls(gpointer unused) {
  for (;; g_usleep(WATCH_EVERY_US)) {
    const int64_t now_us = hm_now_us();
    if (awake_us != 0 && now_us - awake_us > WATCH_EVERY_US + STALL_US) stall_ended_us = now_us;
    awake_us = now_us;
  }
  return unused;
}

void begin_watching_for_stalls(void) { g_thread_unref(g_thread_new("stalls", watch_for_stalls, NULL)); }

static int may_have_waited(int64_t read_us) {
  return read_us > awake_us + WATCH_EVERY_US + STALL_US || read_us < stall_ended_us + STALL_US;
}

/* Aravis stamps a picture by the wall clock when it reads the first packet, which a camera sends when the exposure has
 * ended. After a stall that packet has waited. The camera's clock tells for how long, from the earlier pictures. */
int64_t exposed_at(struct arrivals* last, ArvBuffer* picture, int64_t exposure_us) {
  if (arv_buffer_get_status(picture) != ARV_BUFFER_STATUS_SUCCESS) return 0;
  const int64_t age_us = g_get_real_time() - (int64_t)(arv_buffer_get_system_timestamp(picture) / 1000);
  const int64_t host_us = hm_now_us() - age_us, camera_us = (int64_t)(arv_buffer_get_timestamp(picture) / 1000);
  const int has_clock = arv_buffer_get_timestamp(picture) != arv_buffer_get_system_timestamp(picture);
  if (!has_clock || camera_us <= last->camera_us[0]) last->count = 0;
  if (last->count == 0 && may_have_waited(host_us)) return 0;
  int64_t sent_us = host_us;
  for (int index = 0; index < last->count; ++index) {
    const int64_t since_us = camera_us - last->camera_us[index];
    sent_us = MIN(sent_us, last->host_us[index] + since_us + since_us / CLOCK_DRIFT);
  }
  memmove(last->host_us + 1, last->host_us, sizeof last->host_us - sizeof host_us);
  memmove(last->camera_us + 1, last->camera_us, sizeof last->camera_us - sizeof camera_us);
  last->host_us[0] = host_us;
  last->camera_us[0] = camera_us;
  last->count = MIN(last->count + 1, CLOCK_PICTURES);
  return sent_us - exposure_us;
}
