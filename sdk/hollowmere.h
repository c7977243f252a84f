/* Attaches a C or C++ program to a Hollowmere chain. docs/programs.md is the guide. It needs only libc, with POSIX:
 * compile as gnu11 or C++, which is the compilers' default.
 *
 *   struct hm_program stage;
 *   struct hm_turn turn;
 *   hm_open(&stage, HM_STAGE, "edge-1", "surface", NULL);
 *   for (;;) {
 *     if (hm_next(&stage, &turn, -1)) hm_done(&stage, inspect(turn.input, turn.input_length, turn.output));
 *   }
 *
 * Use each hm_program from one thread at a time; an hm_group lets one thread serve many. Times are microseconds on
 * CLOCK_MONOTONIC, as hm_now_us() gives them.
 */
#ifndef HOLLOWMERE_H
#define HOLLOWMERE_H

// NOLINTBEGIN: the checks are for C++.
#include <errno.h>
#include <fcntl.h>
#include <poll.h>
#include <stddef.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/un.h>
#include <time.h>
#include <unistd.h>

enum hm_role { HM_SOURCE = 1, HM_STAGE, HM_SINK };

/* Why a sink got no payload, or a stage lacks an input. */
enum hm_cause { HM_OK, HM_ABSENT, HM_OVERRAN, HM_FAILED, HM_TOO_LARGE, HM_LATE, HM_LOST, HM_NO_GRANT, HM_NOTHING };

/* What has become of a push. Only with the first two do the sinks hear of the frame. */
enum hm_uptake {
  HM_TAKEN,
  HM_BEYOND_RATE,
  HM_NOT_RUNNING,
  HM_FRAME_TOO_LARGE,
  HM_NO_SUCH_RECIPE,
  HM_TOO_MANY,
  HM_TAG_TOO_LONG,
  HM_BAD_TIME
};

enum { HM_MOST_FRAMES = 64 }; /* in a batch */
enum { HM_TAG_BYTES = 64, HM_RECIPE_BYTES = 64 };

/* One frame for a source or a stage, or what a sink hears of one period or part. Its pointers hold until it has been
 * ended. */
struct hm_turn {
  const char* chain;
  int64_t instance;     /* the release in plant time: it ascends, and is the same on every node */
  int64_t release_us;   /* the same instant on this machine */
  int64_t finish_by_us; /* for a sink, the chain's deadline */
  int64_t period_us;
  const void* input; /* a sink's payload; of several inputs, the first that came */
  size_t input_length;
  void* output;
  size_t output_capacity;
  enum hm_cause cause;
  int stage;           /* 0 is the source and 1 the first stage. For a sink: the one at fault, or -1 */
  uint32_t skipped;    /* words left out just before this one: the sink was too slow, or a part's tag was lost */
  const char* program; /* for a sink: the stage that made the payload or is at fault, and its node; or empty */
  const char* node;
  size_t origin_count; /* see hm_origin_at() */
  const char* hop;     /* for a sink: where the frame was dropped, as "edge-1" or "sw-1 -> edge-1"; or empty */
  const char* params;  /* of a turn: its recipe or its spec's `params` as JSON, or "{}" */
  size_t params_length;
  int64_t taken_us;   /* when the oldest picture behind it was taken, or 0 if no source has said; see hm_done_taken() */
  uint32_t pace_kbps; /* for a hosted camera: the rate on the wire at which it must send this frame; otherwise 0 */
  const void* state;  /* for a stage with `state_bytes`: what the last turn that counts has kept; see hm_keep() */
  size_t state_length;
  size_t state_capacity;
  uint32_t missed; /* frames since that turn which the state knows nothing of */
  int state_reset; /* the state begins anew, and empty. A sink hears this with the first payload after that */
  /* In a triggered chain, the part's, with a zero byte after it. Then `taken_us` is its trigger, also with a cause.
   * NULL in a word about the path; see `watches_path`. */
  const char* tag;
  size_t tag_length;
  int may_have_skipped; /* beyond `skipped`, frames before this one may have had no word, and nobody knows how many */
  /* The rest is private. */
  const char* memory;
  uint64_t origins_offset;
  const int64_t* lease_us; /* of a result, if its agent gives leases */
};

/* One of a stage's inputs, or one of the stages that a sink's result has passed. */
struct hm_origin {
  const char* name; /* as in the stage's `from`; for a sink, the program */
  const char* node;
  int stage;
  enum hm_cause cause; /* why the input is missing */
  const void* input;
  size_t input_length;
};

/* The records on the socket (SOCK_SEQPACKET), in the machine's byte order. Texts end with a zero byte.
 *
 *   program: attach          ready        done          done
 *   agent:          attached       turn         turn          ... or `refused` at any time, which ends the connection
 *
 * `attached` brings two descriptors, of the input and the output memory. Before `ready`, map both, the first
 * read-only, and then add F_SEAL_FUTURE_WRITE to the second.
 * A batch is several `turn`s in a row, which are answered one by one in any order. A sink gets `result` in place of
 * `turn`. If it takes that late, it at once sets the first byte of the result's output, where there is one. The rest
 * of that is an hm_result_output, if it is so long.
 * A source's `attached` may have an output, which is an hm_source_page or its first field.
 * A sink may send HM_WATCH, as a uint32_t.
 * The input memory also holds the hm_origin_records.
 * A program may take its turns and results from an hm_ring instead, and answer them there. */
enum hm_kind {
  HM_ATTACH = 1,
  HM_ATTACHED,
  HM_REFUSED,
  HM_READY,
  HM_TURN,
  HM_DONE,
  HM_RESULT,
  HM_BELL,
  HM_PUSH,
  HM_WATCH
};
enum hm_subject { HM_OF_PERIOD, HM_OF_PART, HM_OF_PATH };
enum hm_outcome { HM_MADE, HM_GAVE_UP, HM_HAD_NOTHING, HM_TOOK_LATE };
enum { HM_VERSION = 1, HM_TEXT_BYTES = 256, HM_MEMORY_BYTES = 1 << 29 };
/* As `details`: it maps both files whole, whatever their size. Others are given only the first HM_MEMORY_BYTES, and get
 * a batch that needs more in several parts. */
enum { HM_MAPS_ALL = 2 };
/* As the `length` of `ready`: its `number` is the offset of the monotonic clock in the program's time namespace. The
 * agent gives and takes all times by the program's clock. */
enum { HM_STATES_OFFSET = 1 };
/* As the `outcome` of `ready`: it hands out no result whose lease has ended. A device with several hosts needs that. */
enum { HM_MINDS_LEASES = 1 };
/* A node's socket is programs/ID.sock, with %2F for each slash. A file's name has at most 255 bytes, so ".more/"
 * follows each HM_LONGEST_NAME_PART bytes of a longer one. */
enum { HM_LONGEST_NAME_PART = 250, HM_SOCKET_NAME_BYTES = 4 * HM_TEXT_BYTES };
/* A sink that takes longer than a period twice in so many results is too slow. */
enum { HM_SLOW_AGAIN_WITHIN = 128 };
enum { HM_OLDEST_FRAME_S = 1800, HM_PUSH_PATIENCE_US = 2000000 };
/* A group hands out nothing unless it has seen so recently that its agent has not hung up. No other agent or process
 * takes over as fast. */
enum { HM_LOOK_EVERY_US = 200 };
/* A stage whose turns follow each other closely stays awake after its answer, since waking it would delay the next:
 * for as long as its turn took, and for what earlier waits have left of that, within these bounds. When that was in
 * vain, it sleeps until so many more turns have come as soon. */
enum { HM_LEAST_LINGER_US = 50, HM_MOST_LINGER_US = 500, HM_TURNS_TO_LINGER_AGAIN = 4 };
/* A bell costs the agent as much as half a frame. So a group without stages naps instead of asking for one, while it
 * has thousands of turns a second: each earns it some time, and it naps while it has more than half of the most. */
enum { HM_NAP_US = 400, HM_NAP_EARNED_US = 200, HM_MOST_EARNED_US = 20000 };

struct hm_attach_record {
  uint32_t kind, version, role;
  uint32_t details; /* 0 for hm_agent_records that end with `text`, and otherwise 1 or HM_MAPS_ALL */
  char node[HM_TEXT_BYTES], name[HM_TEXT_BYTES];
};

struct hm_answer_record {
  uint32_t kind, outcome;
  uint64_t number, length;
};

/* In place of that, for a turn that has kept a state or says when its frame was taken. */
struct hm_long_answer_record {
  struct hm_answer_record answer;
  uint32_t has_kept, has_taken;
  uint64_t kept_length;
  int64_t taken_us;
};

/* A later agent may add fields at its end, and an earlier one leaves some out. */
struct hm_agent_record {
  uint32_t kind, cause;
  int32_t stage;
  uint32_t skipped;
  uint64_t number;
  int64_t instance, release_us, finish_by_us, period_us;
  uint64_t input_offset, input_length, output_offset, output_capacity;
  char text[HM_TEXT_BYTES]; /* the chain, or the reason for a refusal */
  uint64_t origins_offset;
  uint32_t origin_count, frames_after; /* in the same batch */
  uint64_t hop_offset, hop_length;     /* of a result: a text in the input memory, unless its length is 0 */
  uint64_t params_offset, params_length, state_offset, state_length; /* in the input memory */
  uint64_t keep_offset, keep_capacity;                               /* in the output memory */
  /* 0 for none. The second is the instance with which the state last began anew. Results have that until a sink has
   * answered one of them in time. */
  int64_t taken_us, state_since;
  uint32_t missed, pace_kbps;
  uint32_t subject, tag_length;
  char tag[HM_TAG_BYTES + 8];
  /* For a triggered chain's sink: this host has had so many `parts` for it in this `run`, with the word's own. A run
   * before which any number may be missing begins with a count of 1. */
  int64_t run;
  uint64_t parts;
};

/* With HM_MADE, the frame lies in the page's room. HM_GAVE_UP is a part without one, and HM_HAD_NOTHING only asks for a
 * room of that length. The agent answers each in the page, and then sends a bell. */
struct hm_push_record {
  uint32_t kind, outcome;
  uint64_t length;
  int64_t taken_us;
  uint64_t tag_length;
  char tag[HM_TAG_BYTES], recipe[HM_RECIPE_BYTES];
};

struct hm_source_page {
  int64_t first_turn_us, served_until_us;
  uint64_t room_offset, room_bytes; /* in the output memory */
  uint64_t answers;                 /* so far; it is raised last */
  uint32_t uptake, pace_kbps;
};

/* After its lease, another host of the device may have given out later results. The agent changes that time while the
 * sink has the result, and gives INT64_MAX if there is no other host. */
struct hm_result_output {
  char is_taken_late, unused[7];
  int64_t lease_us;
};

struct hm_origin_record {
  uint64_t input_offset, input_length;
  uint32_t cause;
  int32_t stage;
  char name[HM_TEXT_BYTES], node[HM_TEXT_BYTES];
};

/* An `attached` whose `number` is not 0 offers an hm_post, at the start of the output memory. That number names the
 * post's board, and its `instance` names the agent's process. A program accepts with this in place of `ready`. It uses
 * its own board, or one that a program of the same user has at the same agent, and chooses its number on that. */
struct hm_ring_ready_record {
  struct hm_answer_record ready;
  uint64_t board;
  uint32_t member, unused;
};

/* Says which members have something new in their rings. A reader that is HM_QUEUE_LENGTH behind looks at all.
 *
 * The writer adds a member and raises `written`. After a full fence it reads `awaited`. If that differs from `written`
 * and from what it was at the last bell, it sends a bell: HM_BELL as a uint32_t, on any member's socket.
 * The reader sets `awaited` to `written` before it sleeps, and after a full fence looks once more.
 *
 * In the queue to the program, `busy_core` is 0, or 1 more than the core of which the agent takes a large part. */
enum { HM_QUEUE_LENGTH = 512, HM_MOST_MEMBERS = 1 << 16 };
struct hm_queue {
  uint32_t written, busy_core, unused[14];
  uint32_t awaited, also_unused[15];
  uint16_t members[HM_QUEUE_LENGTH];
};

struct hm_board {
  struct hm_queue to_program, to_agent;
};

/* The answer counts once it has the record's `number`, so write that last. The slot is then the agent's again. */
struct hm_slot {
  struct hm_long_answer_record answer;
  struct hm_result_output result_output;
  union {
    struct hm_agent_record record;
    char room[704];
  } sent;
};

/* The agent raises `sent` by a whole batch at a time. Their `number`s count from 1. The program says in `taken` how
 * many it has read. */
struct hm_ring {
  uint32_t sent, unused[15];
  uint8_t order[HM_MOST_FRAMES]; /* the slot of each record, by the count of those before it */
  uint32_t taken, also_unused[31];
  struct hm_slot slots[HM_MOST_FRAMES];
};

struct hm_post {
  struct hm_board board;
  char unused[4096 - sizeof(struct hm_board)];
  struct hm_ring ring;
};

struct hm_habit {
  int64_t began_us; /* the last turn */
  int64_t soon_us;  /* a turn before then is close behind that; 0 unless a stage has had it */
  int64_t left_us;  /* of the last wait */
  int sleeps_left;
};

/* A program's end of a board. */
struct hm_desk {
  struct hm_board* board; /* or NULL */
  uint32_t written, rung_for, busy_core;
};

struct hm_program {
  char problem[HM_TEXT_BYTES]; /* why it is not attached; empty while it is */
  int socket;                  /* to poll for input; -1 between agents. Call hm_next() every 50 ms in any case */
  /* You may set these after hm_open(). They get the memory in which all inputs lie: `pin` at each attaching, before the
   * program counts as ready, and `unpin` before that memory is unmapped. */
  void (*pin)(const void* memory, size_t bytes);
  void (*unpin)(const void* memory);
  /* You may set this too. A triggered chain's sink then also gets a word without a tag about four times a second, while
   * no part comes. Its cause is HM_NOTHING if the path works, HM_ABSENT if the source has gone, and otherwise why not.
   */
  int watches_path;
  /* The rest is private. */
  struct hm_ring* ring; /* NULL if the records come on the socket */
  struct hm_desk* desk; /* its own or its group's */
  struct hm_desk own_desk;
  struct hm_habit habit;
  struct hm_group* group;
  struct hm_program* next_due;
  int member, is_due, is_too_slow;
  uint32_t ring_taken;
  int taken, ended; /* of `records` */
  int took_late;
  struct hm_long_answer_record next_answer; /* what is known of it so far */
  int64_t last_reset, told_reset;           /* the instances of those that a sink has got, and has been told of */
  int64_t run;
  uint64_t parts;     /* these two as in the last word that had them */
  int64_t back_by_us; /* a sink that keeps up asks for its next result by then; or 0 */
  int slow_for;       /* so many more results, it counts that the sink has taken longer than a period */
  pid_t attached_by;
  int64_t clock_offset_us; /* or INT64_MIN if it is not known */
  int64_t retry_at_us;
  const int64_t* first_turn_us;
  const struct hm_source_page* page;
  void* memory[2];
  size_t memory_bytes[2];
  uint8_t slots[HM_MOST_FRAMES];
  struct hm_agent_record records[HM_MOST_FRAMES];
  struct hm_attach_record attach;
  char path[4096];
};

/* Any sources, stages and sinks that one thread serves. It is woken once for all that is due, and while it is busy a
 * turn costs no system call. Begin with one that is all zero. */
struct hm_group {
  /* All is private. */
  struct hm_program** members;
  int count, next_to_attach;
  struct hm_program *first_due, *last_due, *served;
  int epoll;
  pid_t opened_by;
  struct epoll_event* events;
  int64_t look_at_us, attach_at_us;
  struct hm_desk desk; /* for the members at one agent; any others ring their own bells */
  struct hm_habit habit;
  int64_t earned_until_us;
  int at_desk, has_stage;
  uint32_t read;
  uint64_t board_number;
  int64_t agent;
};

static inline int64_t hm_now_us(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return (int64_t)now.tv_sec * 1000000 + now.tv_nsec / 1000;
}

/* Of the monotonic clock, from a process's file timens_offsets. */
static inline int64_t hm_clock_offset_us_(const char* path, int64_t if_unknown) {
  long long seconds = 0, nanoseconds = 0;
  FILE* file = fopen(path, "re");
  if (!file) return if_unknown;
  const int is_read = fscanf(file, "%*s %lld %lld", &seconds, &nanoseconds) == 2;
  fclose(file);
  return is_read ? (int64_t)(seconds * 1000000 + nanoseconds / 1000) : if_unknown;
}

static inline const char* hm_cause_name(enum hm_cause cause) {
  static const char* const names[] = {"ok",   "absent", "overran",  "failed", "too_large",
                                      "late", "lost",   "no_grant", "nothing"};
  return (size_t)cause < sizeof names / sizeof *names ? names[cause] : "unknown";
}

/* `node` is shorter than HM_TEXT_BYTES, and `name` has room for HM_SOCKET_NAME_BYTES. */
static inline void hm_socket_name_(const char* node, char* name) {
  for (size_t length = 0; *node; ++node) {
    const char letter[2] = {*node, 0};
    for (const char* next = *node == '/' ? "%2F" : letter; *next; ++next, ++length) {
      if (length > 0 && length % HM_LONGEST_NAME_PART == 0) name = stpcpy(name, ".more/");
      *name++ = *next;
    }
  }
  strcpy(name, ".sock");
}

/* `name` is a stage's `program`, or for a source or a sink the chain's id. `directory` is the cluster's. If it is NULL,
 * $HOLLOWMERE_SOCKET or $HOLLOWMERE_DIR is used, or else the packaged agent's socket. Returns 0 if a name is too long.
 * Nothing is sent yet: the first hm_next() says that the program is ready, so load and warm up before it. */
static inline int hm_open(struct hm_program* self, enum hm_role role, const char* node, const char* name,
                          const char* directory) {
  const char* given = directory ? NULL : getenv("HOLLOWMERE_SOCKET");
  char link[HM_SOCKET_NAME_BYTES];
  memset(self, 0, sizeof *self);
  self->socket = -1;
  if (strlen(node) >= HM_TEXT_BYTES || strlen(name) >= HM_TEXT_BYTES) return 0;
  self->attach.kind = HM_ATTACH;
  self->attach.version = HM_VERSION;
  self->attach.role = role;
  self->attach.details = sizeof(size_t) >= 8 ? HM_MAPS_ALL : 1;
  memcpy(self->attach.node, node, strlen(node));
  memcpy(self->attach.name, name, strlen(name));
  if (given && *given) return snprintf(self->path, sizeof self->path, "%s", given) < (int)sizeof self->path;
  if (!directory) directory = getenv("HOLLOWMERE_DIR");
  if (!directory || !*directory) directory = "/run/hollowmere-agent";
  hm_socket_name_(node, link);
  return snprintf(self->path, sizeof self->path, "%s/programs/%s", directory, link) < (int)sizeof self->path;
}

static inline int hm_shares_desk_(const struct hm_program* self) { return self->desk && self->desk != &self->own_desk; }

/* Leaves the agent. A later hm_next() attaches again. */
static inline void hm_close(struct hm_program* self) {
  /* A forked child may have a copy of the socket. The place is its parent's alone to give up. */
  if (self->socket >= 0 && self->attached_by == getpid()) shutdown(self->socket, SHUT_RDWR);
  if (self->socket >= 0 && self->group && self->group->opened_by == getpid())
    epoll_ctl(self->group->epoll, EPOLL_CTL_DEL, self->socket, NULL);
  if (self->socket >= 0) close(self->socket);
  if (hm_shares_desk_(self) && --self->group->at_desk == 0) munmap(self->desk->board, sizeof(struct hm_board));
  self->socket = -1;
  self->ring = NULL;
  self->desk = NULL;
  self->first_turn_us = NULL;
  self->page = NULL;
  self->taken = self->ended = 0;
  memset(&self->next_answer, 0, sizeof self->next_answer);
  if (self->unpin && self->memory[0] && self->memory[1] && self->attached_by == getpid()) self->unpin(self->memory[0]);
  for (int i = 0; i < 2; ++i) {
    if (self->memory[i]) munmap(self->memory[i], self->memory_bytes[i]);
    self->memory[i] = NULL;
  }
}

static inline void hm_give_up_(struct hm_program* self, const char* problem) {
  size_t length = 0;
  for (; problem[length] && length < sizeof self->problem - 1; ++length) self->problem[length] = problem[length];
  self->problem[length] = 0;
  hm_close(self);
  self->retry_at_us = hm_now_us() + 50000;
}

/* If the agent has gone, the next read finds out. */
static inline int hm_send_(const struct hm_program* self, const void* record, size_t size) {
  ssize_t sent = 0;
  while ((sent = send(self->socket, record, size, MSG_NOSIGNAL)) < 0 && errno == EINTR) continue;
  return sent >= 0;
}

static inline void hm_tell_agent_(struct hm_program* self) {
  const uint32_t bell = HM_BELL;
  struct hm_desk* desk = self->desk;
  struct hm_queue* queue = &desk->board->to_agent;
  __atomic_store_n(&queue->members[desk->written++ % HM_QUEUE_LENGTH], (uint16_t)self->member, __ATOMIC_RELEASE);
  __atomic_store_n(&queue->written, desk->written, __ATOMIC_SEQ_CST);
  const uint32_t awaited = __atomic_load_n(&queue->awaited, __ATOMIC_SEQ_CST);
  if (awaited != desk->written && awaited != desk->rung_for && hm_send_(self, &bell, sizeof bell))
    desk->rung_for = awaited;
}

/* Answers the record at that index. */
static inline void hm_answer_(struct hm_program* self, int index, enum hm_outcome outcome, size_t length) {
  struct hm_long_answer_record* whole = &self->next_answer;
  const struct hm_answer_record answer = {HM_DONE, (uint32_t)outcome, self->records[index].number, length};
  whole->answer = answer;
  if (self->ring) {
    struct hm_long_answer_record* shared = &self->ring->slots[self->slots[index]].answer;
    const size_t rest = offsetof(struct hm_answer_record, length);
    shared->answer.outcome = answer.outcome;
    memcpy((char*)shared + rest, (const char*)whole + rest, sizeof *whole - rest);
    __atomic_store_n(&shared->answer.number, answer.number, __ATOMIC_RELEASE);
    hm_tell_agent_(self);
  } else {
    hm_send_(self, whole, whole->has_kept || whole->has_taken ? sizeof *whole : sizeof answer);
  }
  memset(whole, 0, sizeof *whole);
}

static inline void hm_end_(struct hm_program* self, enum hm_outcome outcome, size_t length) {
  if (self->ended < self->taken) hm_answer_(self, self->ended++, self->took_late ? HM_TOOK_LATE : outcome, length);
}

/* Leaves a copy of `data` as the next turn's state, if this turn ends with hm_done() or hm_skip(). Without it the state
 * stays as it was. In a batch it is for the first frame that is still open. Returns 0 if it is longer than the stage's
 * `state_bytes`, and the sink then hears HM_TOO_LARGE. */
static inline int hm_keep(struct hm_program* self, const void* data, size_t length) {
  if (self->ended == self->taken) return 0;
  const struct hm_agent_record* record = &self->records[self->ended];
  self->next_answer.has_kept = 1;
  self->next_answer.kept_length = length;
  if (length > record->keep_capacity) return 0;
  if (length > 0) memcpy((char*)self->memory[1] + record->keep_offset, data, length);
  return 1;
}

/* These four end the turn. In a batch they end the first frame that is still open, so call one for each in order. */

/* With the first `length` bytes of its output. */
static inline void hm_done(struct hm_program* self, size_t length) { hm_end_(self, HM_MADE, length); }

static inline int hm_is_sane_(int64_t taken_us) {
  const int64_t now_us = hm_now_us();
  return taken_us <= now_us + 1000000 && taken_us >= now_us - (int64_t)HM_OLDEST_FRAME_S * 1000000;
}

/* As hm_done(), for a source that knows when its frame was taken, on the clock of hm_now_us(). Returns 0 if that time
 * is over a second ahead or half an hour ago, as one from another clock would be. The frame then goes without it. */
static inline int hm_done_taken(struct hm_program* self, size_t length, int64_t taken_us) {
  const int is_sane = hm_is_sane_(taken_us);
  self->next_answer.has_taken = is_sane && self->ended < self->taken;
  self->next_answer.taken_us = taken_us;
  hm_done(self, length);
  return is_sane;
}

/* With no output. The sink hears HM_FAILED. */
static inline void hm_fail(struct hm_program* self) { hm_end_(self, HM_GAVE_UP, 0); }

/* There is nothing to send this period. No later stage is called, and the sink hears HM_NOTHING, which is no miss. */
static inline void hm_skip(struct hm_program* self) { hm_end_(self, HM_HAD_NOTHING, 0); }

/* For a source whose device takes time to get ready: when its turns are to begin or last began, or 0. The agent knows
 * that about 0.1 s before the first release at the least. The chain may still be cancelled. */
static inline int64_t hm_first_turn_us(const struct hm_program* self) {
  return self->first_turn_us ? __atomic_load_n(self->first_turn_us, __ATOMIC_RELAXED) : 0;
}

static inline int hm_has_ended_(const int64_t* lease_us) {
  if (!lease_us || __atomic_load_n(lease_us, __ATOMIC_RELAXED) == INT64_MAX) return 0;
  return hm_now_us() > __atomic_load_n(lease_us, __ATOMIC_RELAXED);
}

/* Whether no other host of a sink's device can have given out a later result by now. A sink gets no result of which
 * that is untrue, so ask only if much time can pass before you act on it. */
static inline int hm_may_act(const struct hm_turn* result) { return !hm_has_ended_(result->lease_us); }

/* `index` is below the turn's `origin_count`. */
static inline struct hm_origin hm_origin_at(const struct hm_turn* turn, size_t index) {
  const struct hm_origin_record* record =
      (const struct hm_origin_record*)(const void*)(turn->memory + turn->origins_offset) + index;
  const struct hm_origin origin = {record->name,
                                   record->node,
                                   record->stage,
                                   (enum hm_cause)record->cause,
                                   turn->memory + record->input_offset,
                                   (size_t)record->input_length};
  return origin;
}

/* A name that the stage's `from` lacks is HM_ABSENT. */
static inline struct hm_origin hm_input_named(const struct hm_turn* turn, const char* name) {
  const struct hm_origin unknown = {name, "", -1, HM_ABSENT, NULL, 0};
  for (size_t index = 0; index < turn->origin_count; ++index) {
    if (strcmp(hm_origin_at(turn, index).name, name) == 0) return hm_origin_at(turn, index);
  }
  return unknown;
}

/* A socket's address holds only 108 bytes, so the file is named through a descriptor. */
static inline void hm_connect_(struct hm_program* self) {
  const int only_path = 010000000; /* O_PATH, which the headers hide without _GNU_SOURCE */
  const int file = open(self->path, only_path | O_CLOEXEC);
  struct sockaddr_un address;
  self->attached_by = getpid();
  memset(&address, 0, sizeof address);
  address.sun_family = AF_UNIX;
  snprintf(address.sun_path, sizeof address.sun_path, "/proc/self/fd/%d", file);
  if (file < 0 || (self->socket = socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC | SOCK_NONBLOCK, 0)) < 0 ||
      connect(self->socket, (struct sockaddr*)&address, sizeof address) < 0 ||
      send(self->socket, &self->attach, sizeof self->attach, MSG_NOSIGNAL) < 0) {
    hm_give_up_(self, strerror(errno));
  }
  if (file >= 0) close(file);
  if (self->socket >= 0) self->clock_offset_us = hm_clock_offset_us_("/proc/self/timens_offsets", INT64_MIN);
}

/* After mlockall(MCL_FUTURE), a new mapping is filled, or refused as too large. One that grows stays as it is. */
static inline void* hm_map_sparse_(int file, size_t bytes, int protection) {
  const long may_move = 1; /* MREMAP_MAYMOVE, hidden like mremap() */
  void* page = mmap(NULL, 1, protection, MAP_SHARED, file, 0);
  if (page == MAP_FAILED) return NULL;
  munlock(page, 1);
  const long grown = syscall(SYS_mremap, page, 1L, (long)bytes, may_move);
  if (grown == -1) munmap(page, 1);
  /* For a core dump, Linux would fill gigabytes of it that were never used. */
  if (grown != -1) madvise((void*)grown, bytes, MADV_DONTDUMP);
  return grown == -1 ? NULL : (void*)grown;
}

/* The group's first member lends it its board, which is mapped again so that it can outlast that member. */
static inline void hm_take_ring_(struct hm_program* self, const struct hm_agent_record* welcome, int outputs) {
  struct hm_post* post = (struct hm_post*)self->memory[1];
  struct hm_group* group = self->group;
  const struct hm_desk own = {&post->board, 0, UINT32_MAX, UINT32_MAX};
  self->ring = &post->ring;
  self->ring_taken = 0;
  self->own_desk = own;
  self->desk = &self->own_desk;
  if (group && group->at_desk == 0) {
    group->desk = own;
    group->desk.board = (struct hm_board*)hm_map_sparse_(outputs, sizeof(struct hm_board), PROT_READ | PROT_WRITE);
    group->read = 0;
    group->board_number = welcome->number;
    group->agent = welcome->instance;
  }
  if (!group || !group->desk.board || group->agent != welcome->instance) return;
  self->desk = &group->desk;
  ++group->at_desk;
}

static inline void hm_map_(struct hm_program* self, const struct hm_agent_record* welcome,
                           const struct cmsghdr* rights) {
  const int add_seals = 1033, future_write = 16; /* hidden like O_PATH */
  int files[2];
  if (!rights || rights->cmsg_len != CMSG_LEN(sizeof files)) {
    hm_give_up_(self, "too many open files");
    return;
  }
  memcpy(files, CMSG_DATA(rights), sizeof files);
  for (int i = 0; i < 2; ++i) {
    self->memory_bytes[i] =
        self->attach.details == HM_MAPS_ALL ? (size_t)lseek(files[i], 0, SEEK_END) : (size_t)HM_MEMORY_BYTES;
    self->memory[i] = hm_map_sparse_(files[i], self->memory_bytes[i], i == 0 ? PROT_READ : PROT_READ | PROT_WRITE);
    if (i == 1 && self->memory[1] && welcome->number != 0) hm_take_ring_(self, welcome, files[1]);
    if (i == 1) fcntl(files[i], add_seals, future_write);
    close(files[i]);
  }
  if (!self->memory[0] || !self->memory[1]) {
    hm_give_up_(self, "cannot map the shared memory");
    return;
  }
  const struct hm_ring_ready_record ready = {{HM_READY, HM_MINDS_LEASES, (uint64_t)self->clock_offset_us,
                                              self->clock_offset_us != INT64_MIN ? (uint64_t)HM_STATES_OFFSET : 0},
                                             hm_shares_desk_(self) ? self->group->board_number : welcome->number,
                                             (uint32_t)self->member,
                                             0};
  self->problem[0] = 0;
  if (welcome->output_capacity >= sizeof(int64_t))
    self->first_turn_us = (const int64_t*)(const void*)((const char*)self->memory[1] + welcome->output_offset);
  if (welcome->output_capacity >= sizeof *self->page) self->page = (const struct hm_source_page*)self->first_turn_us;
  if (self->pin) self->pin(self->memory[0], self->memory_bytes[0]);
  hm_send_(self, &ready, self->ring ? sizeof ready : sizeof ready.ready);
  const uint32_t watch = HM_WATCH;
  if (self->watches_path) hm_send_(self, &watch, sizeof watch);
}

/* The agent has hung up, so a spare or another host may have had later instances than those that still wait. */
static inline void hm_drop_backlog_(struct hm_program* self) {
  struct hm_agent_record last;
  memset(&last, 0, sizeof last);
  while (last.kind != HM_REFUSED && recv(self->socket, &last, sizeof last, 0) > 0) continue;
  hm_give_up_(self, last.kind == HM_REFUSED ? last.text : "the agent has gone");
}

/* Adds one to `taken` if the record is a turn or a result. */
static inline void hm_read_socket_(struct hm_program* self) {
  struct hm_agent_record record;
  size_t control[CMSG_SPACE(2 * sizeof(int)) / sizeof(size_t)];
  struct iovec part = {&record, sizeof record};
  struct msghdr message;
  memset(&record, 0, sizeof record);
  memset(&message, 0, sizeof message);
  message.msg_iov = &part;
  message.msg_iovlen = 1;
  message.msg_control = control;
  message.msg_controllen = sizeof control;
  const ssize_t size = recvmsg(self->socket, &message, MSG_CMSG_CLOEXEC);
  if (record.kind == HM_BELL || (size < 0 && errno == EAGAIN)) return;
  if (size < (ssize_t)offsetof(struct hm_agent_record, origins_offset)) {
    hm_give_up_(self, "the agent has gone");
  } else if (record.kind == HM_REFUSED) {
    hm_give_up_(self, record.text);
  } else if (record.kind == HM_ATTACHED) {
    hm_map_(self, &record, CMSG_FIRSTHDR(&message));
  } else {
    self->records[self->taken++] = record;
  }
}

static inline int hm_has_record_(const struct hm_program* self) {
  return self->ring && __atomic_load_n(&self->ring->sent, __ATOMIC_SEQ_CST) != self->ring_taken;
}

static inline void hm_ask_for_bell_(struct hm_board* board) {
  struct hm_queue* queue = &board->to_program;
  __atomic_store_n(&queue->awaited, __atomic_load_n(&queue->written, __ATOMIC_ACQUIRE), __ATOMIC_SEQ_CST);
}

/* A bell stays in the socket until the ring is empty, for those who poll that. */
static inline void hm_take_bell_(struct hm_program* self) {
  if (hm_shares_desk_(self) || hm_has_record_(self)) return;
  hm_ask_for_bell_(self->desk->board);
  if (!hm_has_record_(self)) hm_read_socket_(self);
}

/* Gives what poll() says of its socket, or -1 after a signal. Its group has looked for one that shares a desk. */
static inline int hm_await_(const struct hm_program* self, int wait_ms) {
  const int is_in_batch = self->taken > 0 && self->records[self->taken - 1].frames_after > 0;
  if (hm_shares_desk_(self) || (self->ring && is_in_batch)) return hm_has_record_(self) ? POLLIN : 0;
  struct pollfd watched = {self->socket, POLLIN, 0};
  return poll(&watched, 1, wait_ms) < 0 ? -1 : watched.revents;
}

/* Adds one to `taken` if a turn or a result has come. */
static inline void hm_receive_(struct hm_program* self, int polled) {
  if (polled & POLLHUP) {
    hm_drop_backlog_(self);
    return;
  }
  if (hm_has_record_(self)) {
    const uint8_t slot = self->ring->order[self->ring_taken++ % HM_MOST_FRAMES] % HM_MOST_FRAMES;
    self->slots[self->taken] = slot;
    self->records[self->taken++] = self->ring->slots[slot].sent.record;
    __atomic_store_n(&self->ring->taken, self->ring_taken, __ATOMIC_RELAXED);
  }
  self->ring ? hm_take_bell_(self) : hm_read_socket_(self);
}

/* A sink may not get the first result of a new state, so it is told with the first payload that it does get. */
static inline int hm_is_reset_(struct hm_program* self, const struct hm_agent_record* record, enum hm_cause cause) {
  if (record->kind != HM_RESULT) return record->keep_capacity > 0 && record->state_since == record->instance;
  if (record->state_since != 0) self->last_reset = record->state_since;
  if (cause != HM_OK) return 0;
  const int is_reset = self->last_reset != self->told_reset;
  self->told_reset = self->last_reset;
  return is_reset;
}

static inline const int64_t* hm_lease_of_(const struct hm_program* self, const struct hm_agent_record* record) {
  if (record->kind != HM_RESULT || record->output_capacity < sizeof(struct hm_result_output)) return NULL;
  return &((const struct hm_result_output*)(const void*)((const char*)self->memory[1] + record->output_offset))
              ->lease_us;
}

/* No answer is of use that comes 0.1 s after `finish_by_us`, and another host may have the camera by then. */
static inline void hm_drop_if_overtaken_(struct hm_program* self) {
  if (self->taken != 1) return;
  const int is_over = self->attach.role == HM_SOURCE && hm_now_us() - 100000 > self->records[0].finish_by_us;
  if (!is_over && !hm_has_ended_(hm_lease_of_(self, &self->records[0]))) return;
  hm_answer_(self, 0, is_over ? HM_GAVE_UP : HM_TOOK_LATE, 0);
  self->taken = 0;
}

/* This also counts the words that were lost with an agent or a lease. */
static inline void hm_count_skipped_(struct hm_program* self, const struct hm_agent_record* record,
                                     struct hm_turn* turn) {
  const uint64_t before = record->parts - (record->subject != HM_OF_PATH);
  const int goes_on = record->run != 0 && record->run == self->run;
  turn->skipped = goes_on ? (uint32_t)(before - self->parts) : record->skipped;
  turn->may_have_skipped = record->run != 0 && !goes_on && before != record->skipped;
  if (record->run == 0) return;
  self->run = record->run;
  self->parts = record->parts;
}

static inline void hm_read_(struct hm_program* self, const struct hm_agent_record* record, struct hm_turn* turn) {
  const int is_good = record->cause == HM_OK || record->cause == HM_NOTHING;
  const int64_t now_us = record->kind == HM_RESULT ? hm_now_us() : 0;
  self->took_late = record->kind == HM_RESULT && is_good && now_us > record->finish_by_us;
  /* No part is left out for being late, since its tag still matters. */
  if (record->kind == HM_RESULT && record->subject == HM_OF_PERIOD) self->back_by_us = now_us + record->period_us;
  turn->chain = record->text;
  turn->instance = record->instance;
  turn->release_us = record->release_us;
  turn->finish_by_us = record->finish_by_us;
  turn->period_us = record->period_us;
  turn->memory = (const char*)self->memory[0];
  turn->input = turn->memory + record->input_offset;
  turn->input_length = self->took_late ? 0 : record->input_length;
  turn->output = (char*)self->memory[1] + record->output_offset;
  turn->output_capacity = record->kind == HM_RESULT ? 0 : record->output_capacity;
  if (self->took_late && record->output_capacity > 0) *(volatile char*)turn->output = 1;
  turn->cause = self->took_late ? HM_LATE : (enum hm_cause)record->cause;
  turn->stage = record->stage;
  hm_count_skipped_(self, record, turn);
  turn->origin_count = record->origin_count;
  turn->origins_offset = record->origins_offset;
  turn->lease_us = hm_lease_of_(self, record);
  turn->hop = self->took_late ? self->attach.node : record->hop_length > 0 ? turn->memory + record->hop_offset : "";
  turn->params = record->params_length > 0 ? turn->memory + record->params_offset : "{}";
  turn->params_length = record->params_length > 0 ? record->params_length : 2;
  turn->taken_us = turn->cause == HM_OK || record->subject == HM_OF_PART ? record->taken_us : 0;
  turn->tag = record->subject == HM_OF_PATH ? NULL : record->tag;
  turn->tag_length = record->tag_length;
  turn->pace_kbps = record->pace_kbps;
  turn->state = turn->memory + record->state_offset;
  turn->state_length = record->state_length;
  turn->state_capacity = record->keep_capacity;
  turn->missed = record->missed;
  turn->state_reset = hm_is_reset_(self, record, turn->cause);
  turn->program = turn->node = "";
  if (record->kind != HM_RESULT || turn->origin_count == 0) return;
  turn->program = hm_origin_at(turn, turn->origin_count - 1).name;
  turn->node = hm_origin_at(turn, turn->origin_count - 1).node;
}

/* Fails what is still open, and notes whether a sink has taken longer than a period again. After a single pause it
 * catches up by itself. */
static inline void hm_come_back_(struct hm_program* self, int64_t now_us) {
  while (self->ended < self->taken) hm_fail(self);
  self->taken = self->ended = 0;
  if (self->back_by_us == 0) return;
  const int was_slow = self->slow_for > 0, is_slow = now_us > self->back_by_us;
  self->back_by_us = 0;
  self->slow_for = is_slow ? (int)HM_SLOW_AGAIN_WITHIN : self->slow_for - was_slow;
  self->is_too_slow = is_slow && was_slow;
}

/* Goes on to the first result that is still in time, or else the last that has come by `end_us`. */
static inline void hm_skip_overdue_(struct hm_program* self, int64_t end_us) {
  const int64_t began_us = hm_now_us();
  struct hm_agent_record* result = &self->records[0];
  while (self->taken == 1 && result->finish_by_us < hm_now_us()) {
    /* The agent may hold more results than the socket does, or may have dropped the newest for lack of room. */
    const int is_late = result->cause == HM_OK || result->cause == HM_NOTHING || result->cause == HM_LATE;
    const int64_t left_us = end_us - hm_now_us();
    int64_t wait_us = is_late && result->finish_by_us < began_us ? result->period_us + 10000 : 0;
    if (wait_us > left_us) wait_us = left_us > 0 ? left_us : 0;
    const int polled = hm_await_(self, (int)(wait_us / 1000));
    if (polled <= 0) return;
    if (self->ring && !(polled & POLLHUP) && !hm_has_record_(self)) {
      hm_take_bell_(self);
      continue;
    }
    const uint32_t skipped = result->skipped + 1;
    hm_answer_(self, 0, HM_TOOK_LATE, 0);
    self->taken = 0;
    hm_receive_(self, polled);
    result->skipped += skipped;
  }
}

static inline int hm_ms_until_(int64_t end_us) {
  if (end_us == INT64_MAX) return -1;
  const int64_t left_us = end_us > 0 ? end_us - hm_now_us() : 0;
  return left_us > 0 ? (int)((left_us + 999) / 1000) : 0;
}

static inline void hm_begin_wait_(struct hm_habit* self, int64_t now_us) {
  const int64_t took_us = now_us - self->began_us;
  const int64_t least_us = HM_LEAST_LINGER_US, most_us = HM_MOST_LINGER_US;
  const int64_t wait_us = (took_us < least_us ? least_us : took_us) + self->left_us;
  self->soon_us = now_us + (wait_us > most_us ? most_us : wait_us);
}

static inline int hm_lingers_(const struct hm_habit* self) {
  return self->soon_us != 0 && self->sleeps_left == 0 && hm_now_us() < self->soon_us;
}

/* Call it at the end of a wait. */
static inline void hm_learn_(struct hm_habit* self) {
  self->began_us = hm_now_us();
  if (self->soon_us == 0) return;
  self->left_us = self->began_us < self->soon_us ? self->soon_us - self->began_us : 0;
  if (self->left_us > 0) {
    self->sleeps_left -= self->sleeps_left > 0;
  } else if (self->sleeps_left == 0) {
    self->sleeps_left = HM_TURNS_TO_LINGER_AGAIN;
  }
  self->soon_us = 0;
}

/* The agent goes before this thread, and Linux takes milliseconds to move that to an idle core. So the thread keeps off
 * the agent's busy core, if it has another. Cores that the program has chosen since the last time stay as they are.
 */
static inline void hm_keep_off_(struct hm_desk* desk) {
  enum { BITS = 8 * sizeof(long), WORDS = 1024 / BITS };
  static __thread unsigned long own[WORDS], left[WORDS];
  const uint32_t core = __atomic_load_n(&desk->board->to_program.busy_core, __ATOMIC_RELAXED) - 1;
  if (core + 1 == desk->busy_core) return;
  desk->busy_core = core + 1;
  unsigned long cores[WORDS] = {0};
  if (syscall(SYS_sched_getaffinity, 0, sizeof cores, cores) < 0) return;
  if (memcmp(cores, left, sizeof cores) != 0) memcpy(own, cores, sizeof own);
  memcpy(left, own, sizeof left);
  int count = 0;
  for (int word = 0; word < WORDS; ++word) count += __builtin_popcountl(own[word]);
  if (count > 1 && core < 1024) left[core / BITS] &= ~(1UL << core % BITS);
  if (memcmp(cores, left, sizeof cores) != 0) syscall(SYS_sched_setaffinity, 0, sizeof left, left);
}

/* `end_us` is 0 for no wait, and INT64_MAX for no end. */
static inline int hm_take_(struct hm_program* self, struct hm_turn* turns, int room, int64_t end_us) {
  while (self->taken == 0 ||
         (self->records[self->taken - 1].frames_after > 0 && self->taken < room && self->taken < HM_MOST_FRAMES)) {
    if (self->socket < 0 && !self->group && hm_now_us() >= self->retry_at_us) hm_connect_(self);
    int wait_ms = hm_ms_until_(end_us);
    if (self->taken > 0 || (self->socket < 0 && (wait_ms < 0 || wait_ms > 10))) wait_ms = 10;
    const int polled = hm_await_(self, self->taken == 0 && hm_lingers_(&self->habit) ? 0 : wait_ms);
    if (polled > 0) hm_receive_(self, polled);
    if (self->is_too_slow) hm_skip_overdue_(self, end_us);
    hm_drop_if_overtaken_(self);
    if (polled < 0 || (polled == 0 && (self->taken > 0 || hm_ms_until_(end_us) == 0))) break;
  }
  self->is_too_slow = 0;
  if (self->ring) hm_keep_off_(self->desk);
  for (int i = 0; i < self->taken; ++i) hm_read_(self, &self->records[i], &turns[i]);
  return self->taken;
}

/* Waits for the next batch, and attaches whenever it has to. Frames that are still open fail. Returns how many of
 * `turns` it has filled; if that is `room`, the rest of the batch comes with the next call. Returns 0 if a signal came,
 * or if `timeout_ms` has passed; -1 waits for ever. Any library's handler counts as a signal, so call it again then. */
static inline int hm_next_batch(struct hm_program* self, struct hm_turn* turns, int room, int timeout_ms) {
  const int64_t now_us = hm_now_us();
  if (self->attached_by != getpid()) hm_close(self); /* a forked child attaches for itself */
  if (self->taken > 0 && self->attach.role == HM_STAGE && !self->group) hm_begin_wait_(&self->habit, now_us);
  hm_come_back_(self, now_us);
  if (self->group) return 0;
  const int taken = hm_take_(self, turns, room, timeout_ms < 0 ? INT64_MAX : now_us + (int64_t)timeout_ms * 1000);
  if (taken > 0) hm_learn_(&self->habit);
  return taken;
}

/* The same for one turn or result. The frames of a batch come one after another. */
static inline int hm_next(struct hm_program* self, struct hm_turn* turn, int timeout_ms) {
  return hm_next_batch(self, turn, 1, timeout_ms);
}

/* Whether a triggered chain wants this source's frames now. Of a camera's hosts, that holds on one at a time. A source
 * gets no turns then, but must still call hm_next() while it waits for parts, which keeps it attached. */
static inline int hm_is_served(const struct hm_program* self) {
  return self->page && hm_now_us() < __atomic_load_n(&self->page->served_until_us, __ATOMIC_ACQUIRE);
}

/* For such a source, as a turn's `pace_kbps`. */
static inline uint32_t hm_pace_kbps(const struct hm_program* self) {
  return self->page ? __atomic_load_n(&self->page->pace_kbps, __ATOMIC_RELAXED) : 0;
}

/* Takes what the agent sends next. A turn fails, since its chain has no trigger. Returns 0 if the agent has gone. */
static inline int hm_hear_agent_(struct hm_program* self, int wait_ms) {
  const int polled = hm_has_record_(self) ? POLLIN : hm_await_(self, wait_ms);
  if (polled > 0) hm_receive_(self, polled);
  hm_come_back_(self, 0);
  return self->socket >= 0;
}

static inline enum hm_uptake hm_ask_(struct hm_program* self, const struct hm_push_record* record, int64_t end_us) {
  const uint64_t answers = self->page->answers;
  if (hm_send_(self, record, sizeof *record)) {
    while (hm_now_us() < end_us && hm_hear_agent_(self, hm_ms_until_(end_us))) {
      if (__atomic_load_n(&self->page->answers, __ATOMIC_ACQUIRE) != answers) return (enum hm_uptake)self->page->uptake;
    }
  }
  if (self->socket >= 0) hm_give_up_(self, "the agent does not answer");
  return HM_NOT_RUNNING;
}

/* Sends a copy of one part's frame into a triggered chain, and waits only for the agent to take it. With no `data`, the
 * sinks hear HM_FAILED for that part. The deadline counts from `taken_us`, which is on the clock of hm_now_us(), or 0
 * for now. `recipe` names one of the spec's `recipes`, or is NULL. It attaches if it has to. It is not for a group's
 * members. */
static inline enum hm_uptake hm_push(struct hm_program* self, const void* data, size_t length, int64_t taken_us,
                                     const void* tag, size_t tag_length, const char* recipe) {
  const int64_t now_us = hm_now_us(), end_us = now_us + HM_PUSH_PATIENCE_US;
  struct hm_push_record record = {
      HM_PUSH, HM_HAD_NOTHING, data ? length : 0, taken_us ? taken_us : now_us, tag_length, {0}, {0}};
  if (tag_length > HM_TAG_BYTES) return HM_TAG_TOO_LONG;
  if (recipe && (!*recipe || strlen(recipe) > HM_RECIPE_BYTES)) return HM_NO_SUCH_RECIPE;
  if (!hm_is_sane_(record.taken_us)) return HM_BAD_TIME;
  if (self->group) return HM_NOT_RUNNING;
  if (tag_length > 0) memcpy(record.tag, tag, tag_length);
  if (recipe) memcpy(record.recipe, recipe, strlen(recipe));
  if (self->attached_by != getpid()) hm_close(self);
  hm_come_back_(self, 0);
  if (self->socket < 0 || !hm_hear_agent_(self, 0)) hm_connect_(self);
  while (self->socket >= 0 && !self->memory[1] && hm_now_us() < end_us) hm_hear_agent_(self, hm_ms_until_(end_us));
  if (!self->page) return HM_NOT_RUNNING;
  if (record.length > self->page->room_bytes) {
    const enum hm_uptake uptake = hm_ask_(self, &record, end_us);
    if (uptake != HM_TAKEN) return uptake;
    if (record.length > self->page->room_bytes) return HM_TOO_MANY;
  }
  if (record.length > 0) memcpy((char*)self->memory[1] + self->page->room_offset, data, length);
  record.outcome = data ? HM_MADE : HM_GAVE_UP;
  return hm_ask_(self, &record, end_us);
}

static inline const char* hm_uptake_text(enum hm_uptake uptake) {
  static const char* const texts[] = {"the frame is taken",
                                      "frames come faster than the chain's trigger allows",
                                      "no chain with a trigger runs here for this source",
                                      "the frame is larger than the chain's bytes",
                                      "the chain has no such recipe",
                                      "too many frames are waiting",
                                      "the tag is longer than 64 bytes",
                                      "the time of the trigger is not on the clock of hm_now_us()"};
  return (size_t)uptake < sizeof texts / sizeof *texts ? texts[uptake] : "unknown";
}

/* Adds a program that has been opened. It must stay where it is, and gets its turns only through the group from now on.
 * Returns 0 if it has a group, or if there is no memory. */
static inline int hm_group_add(struct hm_group* self, struct hm_program* program) {
  const size_t count = (size_t)self->count + 1;
  if (program->group || count > HM_MOST_MEMBERS) return 0;
  void* members = realloc(self->members, count * sizeof *self->members);
  if (members) self->members = (struct hm_program**)members;
  void* events = realloc(self->events, count * sizeof *self->events);
  if (events) self->events = (struct epoll_event*)events;
  if (!members || !events) return 0;
  hm_close(program);
  program->group = self;
  program->member = self->count++;
  self->members[program->member] = program;
  self->has_stage |= program->attach.role == HM_STAGE;
  self->attach_at_us = 0;
  return 1;
}

/* All members leave their agents, and the group is empty again. */
static inline void hm_group_close(struct hm_group* self) {
  for (int i = 0; i < self->count; ++i) {
    hm_close(self->members[i]);
    self->members[i]->group = NULL;
    self->members[i]->is_due = 0;
  }
  if (self->opened_by != 0) close(self->epoll);
  free(self->members);
  free(self->events);
  memset(self, 0, sizeof *self);
}

static inline void hm_mark_due_(struct hm_group* self, struct hm_program* member) {
  if (member->is_due) return;
  member->is_due = 1;
  member->next_due = NULL;
  *(self->first_due ? &self->last_due->next_due : &self->first_due) = member;
  self->last_due = member;
}

static inline void hm_read_board_(struct hm_group* self) {
  if (self->at_desk == 0) return;
  const struct hm_queue* queue = &self->desk.board->to_program;
  const uint32_t from = self->read;
  self->read = __atomic_load_n(&queue->written, __ATOMIC_SEQ_CST);
  for (uint32_t at = from; at != self->read && self->read - from < HM_QUEUE_LENGTH; ++at) {
    const int member = __atomic_load_n(&queue->members[at % HM_QUEUE_LENGTH], __ATOMIC_ACQUIRE);
    if (member < self->count) hm_mark_due_(self, self->members[member]);
  }
  if (from == self->read || __atomic_load_n(&queue->written, __ATOMIC_ACQUIRE) - from < HM_QUEUE_LENGTH) return;
  for (int i = 0; i < self->count; ++i) {
    if (hm_has_record_(self->members[i])) hm_mark_due_(self, self->members[i]);
  }
}

/* A few at a time, so that the others' turns do not wait for it. */
static inline void hm_attach_members_(struct hm_group* self, int64_t now_us) {
  int left = 4;
  for (int tried = 0; tried < self->count && left > 0; ++tried) {
    struct hm_program* member = self->members[self->next_to_attach = (self->next_to_attach + 1) % self->count];
    if (member->socket >= 0 || now_us < member->retry_at_us) continue;
    --left;
    hm_connect_(member);
    struct epoll_event event = {EPOLLIN, {member}};
    if (member->socket >= 0 && epoll_ctl(self->epoll, EPOLL_CTL_ADD, member->socket, &event) != 0)
      hm_give_up_(member, strerror(errno));
  }
  self->attach_at_us = now_us + (left == 0 ? 2000 : 50000);
}

/* Looks at all sockets. Returns 0 after a signal. */
static inline int hm_look_(struct hm_group* self, int wait_ms) {
  const int64_t began_us = hm_now_us();
  const int count = self->count > 0 && self->opened_by != 0
                        ? epoll_wait(self->epoll, self->events, self->count, wait_ms)
                        : poll(NULL, 0, wait_ms);
  self->look_at_us = count < 0 ? 0 : began_us + HM_LOOK_EVERY_US;
  for (int i = 0; i < count; ++i) {
    struct hm_program* member = (struct hm_program*)self->events[i].data.ptr;
    if (self->events[i].events & EPOLLHUP) {
      hm_drop_backlog_(member);
    } else if (hm_shares_desk_(member) || !member->memory[1]) {
      hm_read_socket_(member);
    } else {
      hm_mark_due_(self, member);
    }
  }
  return count >= 0;
}

static inline void hm_earn_nap_(struct hm_group* self, int64_t now_us) {
  if (self->earned_until_us < now_us) self->earned_until_us = now_us;
  if (!self->has_stage && self->earned_until_us < now_us + HM_MOST_EARNED_US) self->earned_until_us += HM_NAP_EARNED_US;
}

/* As hm_next_batch(), for whichever member has something, which it puts into `program`. A result is ended by the next
 * call. A turn may stay open while other members are served. */
static inline int hm_group_next_batch(struct hm_group* self, struct hm_program** program, struct hm_turn* turns,
                                      int room, int timeout_ms) {
  int64_t now_us = hm_now_us();
  const int64_t end_us = timeout_ms < 0 ? INT64_MAX : now_us + (int64_t)timeout_ms * 1000;
  if (self->opened_by != getpid()) { /* a forked child attaches for itself */
    for (int i = 0; i < self->count; ++i) hm_close(self->members[i]);
    if (self->opened_by != 0) close(self->epoll);
    self->epoll = epoll_create1(EPOLL_CLOEXEC);
    self->opened_by = self->epoll < 0 ? 0 : getpid();
  }
  if (self->served && self->served->attach.role == HM_SINK) hm_come_back_(self->served, now_us);
  if (self->served && self->served->attach.role == HM_STAGE) hm_begin_wait_(&self->habit, now_us);
  *program = self->served = NULL;
  for (int has_waited = 0;; now_us = hm_now_us()) {
    if (now_us >= self->attach_at_us) hm_attach_members_(self, now_us);
    if (now_us >= self->look_at_us && !hm_look_(self, 0)) return 0;
    if (!self->first_due) hm_read_board_(self);
    if (!self->first_due && now_us < end_us && hm_lingers_(&self->habit)) continue;
    if (!self->first_due && now_us + HM_NAP_US < end_us && now_us + HM_MOST_EARNED_US / 2 < self->earned_until_us) {
      const struct timespec nap = {0, HM_NAP_US * 1000};
      if (nanosleep(&nap, NULL) != 0) return 0;
      continue;
    }
    if (!self->first_due && self->at_desk > 0) {
      hm_ask_for_bell_(self->desk.board);
      hm_read_board_(self);
    }
    struct hm_program* member = self->first_due;
    if (!member) {
      if (has_waited && now_us >= end_us) return 0;
      has_waited = 1;
      if (!hm_look_(self, hm_ms_until_(end_us < self->attach_at_us ? end_us : self->attach_at_us))) return 0;
      continue;
    }
    self->first_due = member->next_due;
    member->is_due = 0;
    if (member->ring && !hm_has_record_(member)) hm_take_bell_(member);
    if (member->ring && !hm_has_record_(member)) continue;
    hm_come_back_(member, now_us);
    const int taken = hm_take_(member, turns, room, 0);
    if (hm_has_record_(member)) hm_mark_due_(self, member);
    if (taken == 0) continue;
    hm_learn_(&self->habit);
    hm_earn_nap_(self, now_us);
    *program = self->served = member;
    return taken;
  }
}

/* The same for one turn or result. Returns its program, or NULL. */
static inline struct hm_program* hm_group_next(struct hm_group* self, struct hm_turn* turn, int timeout_ms) {
  struct hm_program* program = NULL;
  hm_group_next_batch(self, &program, turn, 1, timeout_ms);
  return program;
}
// NOLINTEND

#endif
