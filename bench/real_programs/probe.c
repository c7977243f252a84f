/* The benchmark's source, stage and sink, attached to an agent or over plain UDP on loopback.
 *
 *   probe source|stage|sink|flood|spin|echo FRAME_BYTES NODE NAME
 *   probe source|stage|sink|flood|spin|relay FRAME_BYTES udp [PHASE_US PORT...]     a source lists its route
 *
 * A frame begins with its instance and the source's own release time, and the rest follows from the instance. The stage
 * answers with those two and a hash of all of it. The sink prints "instance heard_us latency_us verdict" for each. */
#include <hollowmere.h>
#include <netinet/in.h>
#include <signal.h>

enum { PERIOD_US = 10000, MOST_HOPS = 8, RESULT_WORDS = 3 };

struct datagram {
  uint16_t route[MOST_HOPS]; /* the ports that are still to come */
  uint64_t words[8000];
};

static volatile sig_atomic_t stopping;
static size_t frame_words;

static void stop(int number) { stopping = number; }

static void fill(uint64_t* frame, int64_t instance, int64_t release_us) {
  frame[0] = instance;
  frame[1] = release_us;
  for (size_t i = 2; i < frame_words; ++i) frame[i] = (instance + i) * 0x9e3779b97f4a7c15U;
}

static uint64_t hash(const uint64_t* frame, size_t words) {
  uint64_t sum = 0;
  for (size_t i = 0; i < words; ++i) sum = (sum << 1 | sum >> 63) + (frame[i] ^ i);
  return sum;
}

static size_t inspect(const uint64_t* frame, size_t bytes, uint64_t* result) {
  const uint64_t answer[RESULT_WORDS] = {frame[0], frame[1], hash(frame, bytes / 8)};
  memcpy(result, answer, sizeof answer);
  return sizeof answer;
}

static void judge(int64_t instance, const uint64_t* result, size_t bytes) {
  static struct datagram expected;
  const int64_t now = hm_now_us();
  fill(expected.words, instance, result[1]);
  const int intact =
      bytes == 8 * RESULT_WORDS && (int64_t)result[0] == instance && result[2] == hash(expected.words, frame_words);
  printf("%ld %ld %ld %s\n", instance, now, now - (int64_t)result[1], intact ? "ok" : "corrupt");
}

static void spin(void) {
  while (!stopping) continue;
}

static int run_attached(const char* job, const char* node, const char* name) {
  const int floods = !strcmp(job, "flood");
  const enum hm_role role = floods || !strcmp(job, "source") ? HM_SOURCE : !strcmp(job, "sink") ? HM_SINK : HM_STAGE;
  struct hm_program self;
  struct hm_turn turn;
  if (!hm_open(&self, role, node, name, NULL)) return 2;
  while (!stopping) {
    if (!hm_next(&self, &turn, 200)) continue;
    if (role == HM_SINK && turn.cause != HM_OK) {
      printf("%ld %ld 0 %s\n", turn.instance, hm_now_us(), hm_cause_name(turn.cause));
    } else if (role == HM_SINK) {
      judge(turn.instance, turn.input, turn.input_length);
    } else if (role == HM_SOURCE) {
      fill(turn.output, turn.instance, turn.release_us);
      hm_done(&self, 8 * frame_words);
      /* Its socket is its only way in, so it sends there as fast as it can, and attaches again when it is thrown out.
       */
      while (floods && send(self.socket, turn.output, 8 * frame_words, MSG_NOSIGNAL) > 0) continue;
    } else if (!strcmp(job, "spin")) {
      spin();
    } else if (!strcmp(job, "echo")) {
      memcpy(turn.output, turn.input, 8);
      memcpy((char*)turn.output + 8, (const char*)turn.input + turn.input_length - 8, 8);
      hm_done(&self, 16);
    } else {
      hm_done(&self, inspect(turn.input, turn.input_length, turn.output));
    }
  }
  return 0;
}

static struct sockaddr_in loopback(int port) {
  return (struct sockaddr_in){.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
}

static void pass_on(int socket, struct datagram* datagram, size_t bytes) {
  const struct sockaddr_in next = loopback(datagram->route[0]);
  memmove(datagram->route, datagram->route + 1, sizeof datagram->route - sizeof *datagram->route);
  sendto(socket, datagram, sizeof datagram->route + bytes, 0, (const struct sockaddr*)&next, sizeof next);
}

static void send_frames(int socket, int floods, int phase_us, char** route) {
  static struct datagram datagram;
  for (int64_t release = (hm_now_us() / PERIOD_US + 2) * PERIOD_US + phase_us; !stopping; release += PERIOD_US) {
    const struct timespec at = {release / 1000000, release % 1000000 * 1000};
    for (int i = 0; i < MOST_HOPS && route[i]; ++i) datagram.route[i] = atoi(route[i]);
    fill(datagram.words, release, release);
    if (!floods) clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &at, NULL);
    pass_on(socket, &datagram, 8 * frame_words);
  }
}

/* Says on standard error which port it got. */
static int run_udp(const char* job, char** rest) {
  static struct datagram datagram;
  const int own = socket(AF_INET, SOCK_DGRAM, 0);
  const int room = 4 << 20;
  const struct timeval patience = {.tv_usec = 200000};
  struct sockaddr_in address = loopback(0);
  socklen_t size = sizeof address;
  setsockopt(own, SOL_SOCKET, SO_RCVBUF, &room, sizeof room);
  setsockopt(own, SOL_SOCKET, SO_RCVTIMEO, &patience, sizeof patience);
  if (bind(own, (struct sockaddr*)&address, size) || getsockname(own, (struct sockaddr*)&address, &size)) return 1;
  fprintf(stderr, "%d\n", ntohs(address.sin_port));
  if (!strcmp(job, "source") || !strcmp(job, "flood")) send_frames(own, *job == 'f', atoi(rest[0]), rest + 1);
  if (!strcmp(job, "spin")) spin();
  while (!stopping) {
    const ssize_t bytes = recv(own, &datagram, sizeof datagram, 0) - (ssize_t)sizeof datagram.route;
    if (bytes < 0) continue;
    if (!strcmp(job, "sink")) {
      judge(datagram.words[0], datagram.words, bytes);
    } else {
      pass_on(own, &datagram, !strcmp(job, "stage") ? inspect(datagram.words, bytes, datagram.words) : (size_t)bytes);
    }
  }
  return 0;
}

int main(int argc, char** argv) {
  if (argc < 4 || (frame_words = atoi(argv[2]) / 8) > 8000) return 2;
  static char unwritten[16 << 20]; /* so that a sink never waits for the disk */
  setvbuf(stdout, unwritten, _IOFBF, sizeof unwritten);
  signal(SIGTERM, stop);
  return !strcmp(argv[3], "udp") ? run_udp(argv[1], argv + 4) : run_attached(argv[1], argv[3], argv[4]);
}
