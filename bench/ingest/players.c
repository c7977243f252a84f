/* players ROLE NODE THREADS NAME:BYTES...  plays many programs. At a line "FROM TO" it sums up that time, and at the
 * end of its input it exits. */
#define _GNU_SOURCE
#include <pthread.h>
#include <sched.h>
#include "hollowmere.h"

enum { LATE_HERE = HM_NOTHING + 1, BY_SOURCE, CORRUPT, VERDICTS, MOST_NOTES = 1 << 26 };
static const char* const own_names[] = {"late_at_sink", "source_overran", "corrupt"};
static const uint64_t STEP = 0x9e3779b97f4a7c15;
struct answer {
  int64_t instance;
  uint64_t length, is_intact;
};
struct player {
  struct hm_program program;
  uint64_t bytes;
  int64_t last;
  struct camera* camera; /* if its pictures come as packets */
};
static struct note {
  int64_t at_us;
  int32_t verdict, us;
}* notes;
static struct player* players;
static long count, threads, noted;
static enum hm_role role;

static void note(int64_t at_us, int verdict, int64_t us) {
  const long index = __atomic_fetch_add(&noted, 1, __ATOMIC_RELAXED);
  if (index < MOST_NOTES) notes[index] = (struct note){at_us, verdict, (int32_t)us};
}
static uint64_t seed_of(const struct hm_turn* turn) {
  uint64_t seed = (uint64_t)turn->instance;
  for (const char* letter = turn->chain; *letter; ++letter) seed = (seed ^ (seed >> 29) ^ (uint8_t)*letter) * STEP;
  return seed;
}
static void fill(uint64_t* words, size_t bytes, uint64_t next) {
  for (size_t i = 0; i < bytes / 8; ++i, next += STEP) words[i] = next;
  memcpy(words + bytes / 8, &next, bytes % 8);
}
#include "camera.h"
static int is_intact(const uint64_t* words, size_t bytes, uint64_t next) {
  uint64_t wrong = 0;
  for (size_t i = 0; i < bytes / 8; ++i, next += STEP) wrong |= words[i] ^ next;
  return !wrong && memcmp(words + bytes / 8, &next, bytes % 8) == 0;
}
static void play(struct player* self, const struct hm_turn turn) {
  struct answer answer = {0};
  if (role == HM_SOURCE) {
    if (!self->camera) {
      fill(turn.output, self->bytes, seed_of(&turn));
    } else if (!take_picture(self->camera, turn.output,
                             (struct trigger){seed_of(&turn), self->bytes, turn.pace_kbps})) {
      return hm_fail(&self->program);
    }
    return hm_done(&self->program, self->bytes);
  }
  if (role == HM_STAGE) {
    answer =
        (struct answer){turn.instance, turn.input_length, is_intact(turn.input, turn.input_length, seed_of(&turn))};
    memcpy(turn.output, &answer, sizeof answer);
    return hm_done(&self->program, sizeof answer);
  }
  const int64_t now_us = hm_now_us();
  if (turn.input_length == sizeof answer) memcpy(&answer, turn.input, sizeof answer);
  const int is_good = answer.is_intact && answer.instance == turn.instance && answer.length == self->bytes;
  note(turn.release_us,
       turn.instance <= self->last                   ? CORRUPT
       : turn.cause == HM_OVERRAN && turn.stage == 0 ? BY_SOURCE
       : turn.cause                                  ? (int)turn.cause
       : !is_good                                    ? CORRUPT
       : now_us > turn.finish_by_us                  ? LATE_HERE
                                                     : HM_OK,
       now_us - turn.release_us);
  self->last = turn.instance;
  hm_done(&self->program, 0);
}
static void hasten(int priority) { pthread_setschedparam(pthread_self(), SCHED_FIFO, &(struct sched_param){priority}); }
static void* serve(void* first) {
  if (role != HM_SOURCE && !getenv("ORDINARY")) hasten(10); /* in a plant, each would have a core of its own */
  struct hm_group group = {0};
  struct hm_turn turn;
  for (long i = (long)first; i < count; i += threads) hm_group_add(&group, &players[i].program);
  for (;;) {
    struct hm_program* program = hm_group_next(&group, &turn, -1);
    if (program) play((struct player*)program, turn);
  }
}
/* Notes how late a core wakes a thread that goes before all of the product's. It does that seldom, since each time it
 * pushes the agent's deciding thread to another core, and out of its caches. */
static void* probe(void* core) {
  cpu_set_t cores;
  CPU_ZERO(&cores);
  CPU_SET((long)core, &cores);
  sched_setaffinity(0, sizeof cores, &cores);
  hasten(50);
  for (;;) {
    const int64_t due_us = hm_now_us() + 20000;
    usleep(20000);
    const int64_t late_us = hm_now_us() - due_us;
    if (late_us > 1000) note(due_us, 0, late_us);
  }
}
int main(int argc, char** argv) {
  const int probes = !strcmp(argv[1], "probe");
  role = !strcmp(argv[1], "source") ? HM_SOURCE : !strcmp(argv[1], "stage") ? HM_STAGE : HM_SINK;
  threads = atol(argv[3]), count = argc - 4;
  players = calloc(count, sizeof *players), notes = calloc(MOST_NOTES, sizeof *notes);
  for (long i = 0; i < count && !probes; ++i) {
    const char* name = strtok(argv[4 + i], ":");
    players[i].bytes = atol(strtok(NULL, ":"));
    hm_open(&players[i].program, role, argv[2], name, NULL);
    if (role == HM_SOURCE && getenv("CAMERA_CORES")) players[i].camera = open_camera();
  }
  pthread_t thread;
  for (long i = 0; i < threads; ++i)
    pthread_create(&thread, NULL, probes ? probe : serve, (void*)(probes ? atol(argv[4 + i]) : i));
  for (long long from_us, to_us; scanf("%lld %lld", &from_us, &to_us) == 2; fflush(stdout)) {
    long counts[VERDICTS] = {0}, longest_us = 0;
    for (long i = 0; i < noted && i < MOST_NOTES; ++i) {
      if (notes[i].at_us < from_us || notes[i].at_us >= to_us) continue;
      ++counts[notes[i].verdict];
      if (notes[i].verdict == HM_OK && notes[i].us > longest_us) longest_us = notes[i].us;
    }
    for (int i = 0; i < VERDICTS; ++i)
      printf("%s %ld ", i < LATE_HERE ? hm_cause_name(i) : own_names[i - LATE_HERE], counts[i]);
    printf("longest_us %ld\n", longest_us);
  }
  _exit(0);
}
