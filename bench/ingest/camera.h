/* A camera that runs no agent, for players.c. A thread on other cores plays the device: at each trigger it sends one
 * picture over loopback, as paced UDP packets. The source's program receives them straight into its frame. */
#include <arpa/inet.h>
#include <netinet/udp.h>

enum { PACKET_BYTES = 1472, WRITE_BYTES = 44 * PACKET_BYTES, CAMERA_BUFFER_BYTES = 16 << 20 };
struct trigger {
  uint64_t seed, bytes, pace_kbps;
};
struct camera {
  int device, host;
  int64_t sent, triggered; /* pictures */
};

static void* play_camera(void* own) {
  struct camera* self = own;
  cpu_set_t cores;
  CPU_ZERO(&cores);
  for (char* rest = getenv("CAMERA_CORES"); *rest; rest += *rest == ',') CPU_SET(strtol(rest, &rest, 10), &cores);
  sched_setaffinity(0, sizeof cores, &cores);
  uint64_t words[WRITE_BYTES / 8 + 1];
  for (struct trigger trigger; recv(self->device, &trigger, sizeof trigger, 0) == sizeof trigger;) {
    const int64_t began_us = hm_now_us();
    for (uint64_t at = 0; at < trigger.bytes; at += WRITE_BYTES) {
      const int64_t early_us = began_us + (int64_t)(at * 8000 / trigger.pace_kbps) - hm_now_us();
      if (early_us > 250) usleep(early_us); /* the default send window */
      const size_t bytes = trigger.bytes - at < WRITE_BYTES ? trigger.bytes - at : WRITE_BYTES;
      fill(words, bytes, trigger.seed + at / 8 * STEP);
      send(self->device, words, bytes, 0);
    }
    __atomic_add_fetch(&self->sent, 1, __ATOMIC_RELEASE);
  }
  return NULL;
}

static struct camera* open_camera(void) {
  struct camera* self = calloc(1, sizeof *self);
  int* ends[] = {&self->device, &self->host};
  struct sockaddr_in addresses[2];
  for (int i = 0; i < 2; ++i) {
    socklen_t length = sizeof addresses[i];
    addresses[i] = (struct sockaddr_in){.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    *ends[i] = socket(AF_INET, SOCK_DGRAM, 0);
    if (bind(*ends[i], (struct sockaddr*)&addresses[i], length)) abort();
    getsockname(*ends[i], (struct sockaddr*)&addresses[i], &length);
  }
  for (int i = 0; i < 2; ++i) connect(*ends[i], (struct sockaddr*)&addresses[1 - i], sizeof addresses[i]);
  setsockopt(self->device, SOL_UDP, UDP_SEGMENT, &(int){PACKET_BYTES}, sizeof(int));
  setsockopt(self->host, SOL_UDP, UDP_GRO, &(int){1}, sizeof(int));
  if (setsockopt(self->host, SOL_SOCKET, SO_RCVBUFFORCE, &(int){CAMERA_BUFFER_BYTES}, sizeof(int)))
    setsockopt(self->host, SOL_SOCKET, SO_RCVBUF, &(int){CAMERA_BUFFER_BYTES}, sizeof(int));
  setsockopt(self->host, SOL_SOCKET, SO_RCVTIMEO, &(struct timeval){.tv_usec = 20000}, sizeof(struct timeval));
  pthread_t thread;
  pthread_create(&thread, NULL, play_camera, self);
  return self;
}

/* Returns whether all of its packets have come. */
static int take_picture(struct camera* self, char* frame, struct trigger trigger) {
  send(self->host, &trigger, sizeof trigger, 0);
  ++self->triggered;
  for (uint64_t at = 0; at < trigger.bytes;) {
    const int was_sent = __atomic_load_n(&self->sent, __ATOMIC_ACQUIRE) == self->triggered;
    const ssize_t bytes = recv(self->host, frame + at, trigger.bytes - at, 0);
    if (bytes < 0 && was_sent) return 0;
    at += bytes > 0 ? bytes : 0;
  }
  return 1;
}
