/* Plays all programs of one server in one thread: player < ROLES, with "source|stage|sink NODE NAME" on each line.
 *
 * A source writes every byte of its frame, and marks both ends with the instance and the chain. A stage computes
 * nothing, and passes the marks on. A sink checks them, and that instances ascend. It prints, with wall times in us:
 *
 *   heard WALL PERIOD_US CAUSE COUNT                            since the last such line
 *   span CHAIN FIRST_INSTANCE LAST_INSTANCE FIRST_WALL LAST_WALL   results with no gap of over a period and 100 ms
 *   wrong WALL CHAIN INSTANCE WHAT */
#include <hollowmere.h>
#include <signal.h>

enum { MOST_ROLES = 2000, MOST_PERIODS = 32, CAUSES = HM_NOTHING + 1, GAP_US = 100000, TELL_EVERY_US = 1000000 };

struct mark {
  int64_t instance;
  uint64_t chain;
};

struct role {
  struct hm_program program; /* first, so that a program leads to its role */
  enum hm_role role;
  char name[HM_TEXT_BYTES];
  int64_t last_word, first_result, last_result, first_wall, last_wall;
};

struct tally {
  int64_t period_us, counts[CAUSES];
};

static volatile sig_atomic_t stopping;
static struct tally tallies[MOST_PERIODS];

static void stop(int number) { stopping = number; }

static int64_t wall_us(void) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  return now.tv_sec * 1000000 + now.tv_nsec / 1000;
}

static struct mark mark_of(const struct hm_turn* turn) {
  struct mark mark = {turn->instance, 0};
  for (const char* letter = turn->chain; *letter; ++letter) mark.chain = mark.chain * 131 + *letter;
  return mark;
}

static void fill(struct hm_program* source, const struct hm_turn* turn) {
  const struct mark mark = mark_of(turn);
  memset(turn->output, (int)turn->instance, turn->output_capacity);
  memcpy(turn->output, &mark, sizeof mark);
  memcpy((char*)turn->output + turn->output_capacity - sizeof mark, &mark, sizeof mark);
  hm_done(source, turn->output_capacity);
}

static void pass_on(struct hm_program* stage, const struct hm_turn* turn) {
  const size_t size = sizeof(struct mark);
  memcpy(turn->output, turn->input, size);
  memcpy((char*)turn->output + size, (const char*)turn->input + turn->input_length - size, size);
  hm_done(stage, 2 * size);
}

static void end_span(struct role* sink) {
  if (!sink->first_wall) return;
  printf("span %s %ld %ld %ld %ld\n", sink->name, sink->first_result, sink->last_result, sink->first_wall,
         sink->last_wall);
  sink->first_wall = 0;
}

static void hear(struct role* sink, const struct hm_turn* word) {
  const int64_t now = wall_us();
  struct tally* tally = tallies;
  while (tally->period_us && tally->period_us != word->period_us && tally < tallies + MOST_PERIODS - 1) ++tally;
  tally->period_us = word->period_us;
  tally->counts[word->cause] += 1;
  tally->counts[HM_LATE] += word->skipped;
  if (word->instance <= sink->last_word) printf("wrong %ld %s %ld order\n", now, sink->name, word->instance);
  sink->last_word = word->instance;
  if (word->cause != HM_OK) return;
  const struct mark marks[] = {mark_of(word), mark_of(word)};
  if (word->input_length != sizeof marks || memcmp(word->input, marks, sizeof marks) != 0)
    printf("wrong %ld %s %ld bytes\n", now, sink->name, word->instance);
  if (word->instance - sink->last_result > word->period_us + GAP_US) end_span(sink);
  if (!sink->first_wall) {
    sink->first_result = word->instance;
    sink->first_wall = now;
  }
  sink->last_result = word->instance;
  sink->last_wall = now;
}

static void tell(void) {
  for (struct tally* tally = tallies; tally < tallies + MOST_PERIODS; ++tally) {
    for (int cause = 0; cause < CAUSES; ++cause) {
      if (tally->counts[cause])
        printf("heard %ld %ld %s %ld\n", wall_us(), tally->period_us, hm_cause_name(cause), tally->counts[cause]);
      tally->counts[cause] = 0;
    }
  }
  fflush(stdout);
}

int main(void) {
  static struct role roles[MOST_ROLES];
  static struct hm_group group;
  struct role* end = roles;
  char job[8], node[HM_TEXT_BYTES];
  for (; end < roles + MOST_ROLES && scanf("%7s %255s %255s", job, node, end->name) == 3; ++end) {
    end->role = !strcmp(job, "source") ? HM_SOURCE : !strcmp(job, "sink") ? HM_SINK : HM_STAGE;
    if (!hm_open(&end->program, end->role, node, end->name, NULL) || !hm_group_add(&group, &end->program)) return 2;
  }
  signal(SIGTERM, stop);
  for (int64_t tell_at = 0; !stopping;) {
    struct hm_turn turn;
    struct role* role = (struct role*)hm_group_next(&group, &turn, 200);
    if (role && role->role == HM_SOURCE) fill(&role->program, &turn);
    if (role && role->role == HM_STAGE) pass_on(&role->program, &turn);
    if (role && role->role == HM_SINK) hear(role, &turn);
    if (hm_now_us() < tell_at) continue;
    tell();
    tell_at = hm_now_us() + TELL_EVERY_US;
  }
  for (struct role* role = roles; role < end; ++role) end_span(role);
  tell();
  return 0;
}
