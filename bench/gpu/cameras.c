/* Cameras and PLC for both systems. `cameras PORT SECONDS`: port 0 attaches to Hollowmere, and another is the
 * batcher's. It reads a line for each camera: id, bytes, period, deadline, phase and queue. At the end it prints a line
 * for each result: id, release, latency and fate. */
#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <pthread.h>

#include "wire.h"

enum { MOST_RESULTS = 15000, CAMERA_MBPS = 10000, UPLINK_MBPS = 25000 };

struct heard {
  int64_t release_us, latency_us;
  const char* fate;
};

static struct camera {
  char id[64];
  int64_t bytes, period_us, deadline_us, first_us, queue;
  int socket;
  _Atomic int count;
  struct heard heard[MOST_RESULTS];
} cameras[MOST_CAMERAS];
static char picture[2 << 20];

static void hear(struct camera* camera, int64_t release_us, const char* fate) {
  const int64_t latency_us = hm_now_us() - release_us;
  if (!strcmp(fate, "ok") && latency_us > camera->deadline_us) fate = "late";
  camera->heard[camera->count] = (struct heard){release_us, latency_us, fate};
  ++camera->count;
}

static void* attached_source(void* argument) {
  const struct camera* camera = argument;
  struct hm_program program;
  struct hm_turn turn;
  hm_open(&program, HM_SOURCE, camera->id, camera->id, NULL);
  for (int i = 0; i < MOST_RESULTS && hm_next(&program, &turn, -1); ++i) {
    memcpy(turn.output, picture, camera->bytes);
    memcpy(turn.output, &turn.instance, 8);
    hm_done(&program, camera->bytes);
  }
  return NULL;
}

static void* attached_sink(void* argument) {
  struct camera* camera = argument;
  struct hm_program program;
  struct hm_turn turn;
  hm_open(&program, HM_SINK, "plc", camera->id, NULL);
  while (camera->count < MOST_RESULTS && hm_next(&program, &turn, -1)) {
    const int is_wrong = !turn.cause && memcmp(turn.input, &turn.instance, 8);
    hear(camera, turn.release_us, is_wrong ? "WRONG" : hm_cause_name(turn.cause));
  }
  return NULL;
}

/* Loopback may not beat the plant's wires: the camera's own, and then the shared one, first come, first served. */
static int64_t wait_for_uplink(int64_t release_us, int64_t bytes) {
  static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
  static int64_t free_us;
  const int64_t bits = bytes * 8 * 1538 / 1448, at_switch_us = release_us + bits / CAMERA_MBPS;
  sleep_until(at_switch_us);
  pthread_mutex_lock(&mutex);
  const int64_t leaves_us = free_us > at_switch_us ? free_us : at_switch_us;
  const int64_t arrives_us = free_us = leaves_us + bits / UPLINK_MBPS;
  pthread_mutex_unlock(&mutex);
  sleep_until(leaves_us);
  return arrives_us;
}

static void* tcp_source(void* argument) {
  const struct camera* camera = argument;
  for (int i = 0; i < MOST_RESULTS; ++i) {
    int64_t release_us = camera->first_us + i * camera->period_us;
    struct head head = {camera->queue, camera->bytes, release_us + camera->deadline_us,
                        wait_for_uplink(release_us, camera->bytes)};
    struct iovec parts[] = {{&head, sizeof head}, {&release_us, 8}, {picture, camera->bytes - 8}};
    if (sendmsg(camera->socket, &(struct msghdr){.msg_iov = parts, .msg_iovlen = 3}, MSG_NOSIGNAL) < 0) break;
  }
  return NULL;
}

static void* tcp_sink(void* argument) {
  struct camera* camera = argument;
  int64_t result[RESULT_BYTES / 8];
  while (camera->count < MOST_RESULTS && recv(camera->socket, result, sizeof result, MSG_WAITALL) == sizeof result) {
    hear(camera, result[0], (result[0] - camera->first_us) % camera->period_us ? "WRONG" : "ok");
  }
  return NULL;
}

static int connect_to(int port) {
  const int file = socket(AF_INET, SOCK_STREAM, 0), on = 1;
  const struct sockaddr_in to = {AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
  if (connect(file, (const struct sockaddr*)&to, sizeof to)) {
    perror("connect");
    exit(1);
  }
  setsockopt(file, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  return file;
}

int main(int count, char** arguments) {
  if (count != 3) return 2;
  const int port = atoi(arguments[1]);
  for (size_t i = 0; i < sizeof picture; ++i) picture[i] = (char)rand();
  const int64_t start_us = hm_now_us() + 200000;
  go_ahead_of_other_work();
  struct camera* end = cameras;
  for (; end < cameras + MOST_CAMERAS && scanf("%63s %ld %ld %ld %ld %ld", end->id, &end->bytes, &end->period_us,
                                               &end->deadline_us, &end->first_us, &end->queue) == 6;
       ++end) {
    pthread_t thread;
    end->first_us += start_us;
    if (port) end->socket = connect_to(port);
    pthread_create(&thread, NULL, port ? tcp_source : attached_source, end);
    pthread_create(&thread, NULL, port ? tcp_sink : attached_sink, end);
  }
  sleep_until(start_us + atol(arguments[2]) * 1000000);
  for (const struct camera* camera = cameras; camera < end; ++camera) {
    for (const struct heard* one = camera->heard; one < camera->heard + camera->count; ++one) {
      printf("%s %ld %ld %s\n", camera->id, one->release_us, one->latency_us, one->fate);
    }
  }
  return 0;
}
