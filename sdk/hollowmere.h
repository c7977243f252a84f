/* Attaches a C or C++ program to a Hollowmere chain. docs/programs.md is the guide. It needs only libc, with POSIX:
 * compile as gnu11 or C++, which is the compilers' default.
 *
 *   struct hm_program stage;
 *   struct hm_turn turn;
 *   hm_open(&stage, HM_STAGE, "edge-1", "surface", NULL);
 *   while (hm_next(&stage, &turn, -1)) hm_done(&stage, inspect(turn.input, turn.input_length, turn.output));
 *
 * Use each hm_program from one thread at a time. Times are microseconds on CLOCK_MONOTONIC, as hm_now_us() gives them.
 */
#ifndef HOLLOWMERE_H
#define HOLLOWMERE_H

// NOLINTBEGIN: the checks are for C++.
#include <errno.h>
#include <fcntl.h>
#include <poll.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <time.h>
#include <unistd.h>

enum hm_role { HM_SOURCE = 1, HM_STAGE, HM_SINK };

/* Why a sink got no payload. */
enum hm_cause { HM_OK, HM_ABSENT, HM_OVERRAN, HM_FAILED, HM_TOO_LARGE, HM_LATE, HM_LOST, HM_NO_GRANT };

/* A source's or a stage's turn, or what a sink hears of one period. Its pointers hold until it has been answered. */
struct hm_turn {
  const char* chain;
  int64_t instance;     /* the release in plant time: it ascends, and is the same on every node */
  int64_t release_us;   /* the same instant on this machine */
  int64_t finish_by_us; /* for a sink, the chain's deadline */
  int64_t period_us;
  const void* input; /* a sink's payload */
  size_t input_length;
  void* output;
  size_t output_capacity;
  enum hm_cause cause;
  int stage;        /* 0 is the source and 1 the first stage. For a sink: the one at fault, or -1 */
  uint32_t skipped; /* results just before this one that were dropped because the sink was too far behind */
};

/* The records on the socket (SOCK_SEQPACKET), in the machine's byte order. Texts end with a zero byte.
 *
 *   program: attach          ready        done          done
 *   agent:          attached       turn         turn          ... or `refused` at any time, which ends the connection
 *
 * `attached` brings two descriptors, of the input and the output memory. Before `ready`, map both, the first
 * read-only, and then add F_SEAL_FUTURE_WRITE to the second.
 * A sink gets `result` in place of `turn`, and may get more before it has answered. Answers come in the same order. */
enum hm_kind { HM_ATTACH = 1, HM_ATTACHED, HM_REFUSED, HM_READY, HM_TURN, HM_DONE, HM_RESULT };
enum { HM_VERSION = 1, HM_TEXT_BYTES = 256, HM_MEMORY_BYTES = 1 << 29 };

struct hm_attach_record {
  uint32_t kind, version, role, unused;
  char node[HM_TEXT_BYTES], name[HM_TEXT_BYTES];
};

struct hm_answer_record {
  uint32_t kind, failed;
  uint64_t number, length;
};

struct hm_agent_record {
  uint32_t kind, cause;
  int32_t stage;
  uint32_t skipped;
  uint64_t number;
  int64_t instance, release_us, finish_by_us, period_us;
  uint64_t input_offset, input_length, output_offset, output_capacity;
  char text[HM_TEXT_BYTES]; /* the chain, or the reason for a refusal */
};

struct hm_program {
  char problem[HM_TEXT_BYTES]; /* why it is not attached; empty while it is */
  int socket;                  /* to poll for input; -1 between agents. Call hm_next() every 50 ms in any case */
  /* The rest is private. */
  char path[4096];
  struct hm_attach_record attach;
  struct hm_agent_record record;
  int owes_answer;
  int64_t retry_at_us;
  void* memory[2];
};

static inline int64_t hm_now_us(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return (int64_t)now.tv_sec * 1000000 + now.tv_nsec / 1000;
}

static inline const char* hm_cause_name(enum hm_cause cause) {
  static const char* const names[] = {"ok", "absent", "overran", "failed", "too_large", "late", "lost", "no_grant"};
  return (size_t)cause < sizeof names / sizeof *names ? names[cause] : "unknown";
}

/* `name` is a stage's `program`, or for a source or a sink the chain's id. `directory` is the cluster's. If it is NULL,
 * $HOLLOWMERE_SOCKET or $HOLLOWMERE_DIR is used, or else the packaged agent's socket. Returns 0 if a name is too long.
 * Nothing is sent yet: the first hm_next() says that the program is ready, so load and warm up before it. */
static inline int hm_open(struct hm_program* self, enum hm_role role, const char* node, const char* name,
                          const char* directory) {
  const char* given = directory ? NULL : getenv("HOLLOWMERE_SOCKET");
  char link[3 * HM_TEXT_BYTES] = "";
  memset(self, 0, sizeof *self);
  self->socket = -1;
  if (strlen(node) >= HM_TEXT_BYTES || strlen(name) >= HM_TEXT_BYTES) return 0;
  self->attach.kind = HM_ATTACH;
  self->attach.version = HM_VERSION;
  self->attach.role = role;
  memcpy(self->attach.node, node, strlen(node));
  memcpy(self->attach.name, name, strlen(name));
  if (given && *given) return snprintf(self->path, sizeof self->path, "%s", given) < (int)sizeof self->path;
  if (!directory) directory = getenv("HOLLOWMERE_DIR");
  if (!directory || !*directory) directory = "/run/hollowmere-agent";
  for (; *node; ++node) {
    const char letter[2] = {*node, 0};
    strcat(link, *node == '/' ? "%2F" : letter);
  }
  return snprintf(self->path, sizeof self->path, "%s/programs/%s.sock", directory, link) < (int)sizeof self->path;
}

/* Leaves the agent. A later hm_next() attaches again. */
static inline void hm_close(struct hm_program* self) {
  if (self->socket >= 0) close(self->socket);
  self->socket = -1;
  self->owes_answer = 0;
  for (int i = 0; i < 2; ++i) {
    if (self->memory[i]) munmap(self->memory[i], HM_MEMORY_BYTES);
    self->memory[i] = NULL;
  }
}

static inline void hm_give_up_(struct hm_program* self, const char* problem) {
  snprintf(self->problem, sizeof self->problem, "%s", problem);
  hm_close(self);
  self->retry_at_us = hm_now_us() + 50000;
}

/* If the agent has gone, the next read finds out. */
static inline void hm_answer_(struct hm_program* self, enum hm_kind kind, uint32_t failed, size_t length) {
  const struct hm_answer_record answer = {(uint32_t)kind, failed, self->record.number, length};
  while (send(self->socket, &answer, sizeof answer, MSG_NOSIGNAL) < 0 && errno == EINTR) continue;
  self->owes_answer = 0;
}

/* Ends the turn with the first `length` bytes of its output. */
static inline void hm_done(struct hm_program* self, size_t length) {
  if (self->owes_answer) hm_answer_(self, HM_DONE, 0, length);
}

/* Ends the turn with no output. The sink hears HM_FAILED. */
static inline void hm_fail(struct hm_program* self) {
  if (self->owes_answer) hm_answer_(self, HM_DONE, 1, 0);
}

/* A socket's address holds only 108 bytes, so the file is named through a descriptor. */
static inline void hm_connect_(struct hm_program* self) {
  const int only_path = 010000000; /* O_PATH, which the headers hide without _GNU_SOURCE */
  const int file = open(self->path, only_path | O_CLOEXEC);
  struct sockaddr_un address;
  memset(&address, 0, sizeof address);
  address.sun_family = AF_UNIX;
  snprintf(address.sun_path, sizeof address.sun_path, "/proc/self/fd/%d", file);
  if (file < 0 || (self->socket = socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC | SOCK_NONBLOCK, 0)) < 0 ||
      connect(self->socket, (struct sockaddr*)&address, sizeof address) < 0 ||
      send(self->socket, &self->attach, sizeof self->attach, MSG_NOSIGNAL) < 0) {
    hm_give_up_(self, strerror(errno));
  }
  if (file >= 0) close(file);
}

static inline void hm_map_(struct hm_program* self, const struct cmsghdr* rights) {
  const int add_seals = 1033, future_write = 16; /* hidden like O_PATH */
  int files[2];
  if (!rights || rights->cmsg_len != CMSG_LEN(sizeof files)) {
    hm_give_up_(self, "too many open files");
    return;
  }
  memcpy(files, CMSG_DATA(rights), sizeof files);
  for (int i = 0; i < 2; ++i) {
    void* memory = mmap(NULL, HM_MEMORY_BYTES, i == 0 ? PROT_READ : PROT_READ | PROT_WRITE, MAP_SHARED, files[i], 0);
    self->memory[i] = memory == MAP_FAILED ? NULL : memory;
    if (i == 1) fcntl(files[i], add_seals, future_write);
    close(files[i]);
  }
  if (self->memory[0] && self->memory[1]) {
    self->problem[0] = 0;
    hm_answer_(self, HM_READY, 0, 0);
  } else {
    hm_give_up_(self, "cannot map the shared memory");
  }
}

/* Returns 1 if the record is a turn or a result. */
static inline int hm_receive_(struct hm_program* self) {
  size_t control[CMSG_SPACE(2 * sizeof(int)) / sizeof(size_t)];
  struct iovec part = {&self->record, sizeof self->record};
  struct msghdr message;
  memset(&message, 0, sizeof message);
  message.msg_iov = &part;
  message.msg_iovlen = 1;
  message.msg_control = control;
  message.msg_controllen = sizeof control;
  if (recvmsg(self->socket, &message, MSG_CMSG_CLOEXEC) != (ssize_t)sizeof self->record) {
    hm_give_up_(self, "the agent has gone");
  } else if (self->record.kind == HM_REFUSED) {
    hm_give_up_(self, self->record.text);
  } else if (self->record.kind == HM_ATTACHED) {
    hm_map_(self, CMSG_FIRSTHDR(&message));
  } else {
    return 1;
  }
  return 0;
}

/* Waits for the next turn or result, and attaches whenever it has to. A turn that is still open fails. Returns 0 if
 * a signal came, or if `timeout_ms` has passed; -1 waits for ever. */
static inline int hm_next(struct hm_program* self, struct hm_turn* turn, int timeout_ms) {
  const struct hm_agent_record* record = &self->record;
  const int64_t end_us = hm_now_us() + (int64_t)timeout_ms * 1000;
  hm_fail(self);
  for (;;) {
    if (self->socket < 0 && hm_now_us() >= self->retry_at_us) hm_connect_(self);
    const int64_t left_us = end_us - hm_now_us();
    int wait_ms = timeout_ms < 0 ? -1 : left_us > 0 ? (int)((left_us + 999) / 1000) : 0;
    if (self->socket < 0 && (wait_ms < 0 || wait_ms > 10)) wait_ms = 10;
    struct pollfd watched = {self->socket, POLLIN, 0};
    const int readable = poll(&watched, 1, wait_ms);
    if (readable > 0 && hm_receive_(self)) break;
    if (readable < 0 || (readable == 0 && timeout_ms >= 0 && hm_now_us() >= end_us)) return 0;
  }
  self->owes_answer = 1;
  turn->chain = record->text;
  turn->instance = record->instance;
  turn->release_us = record->release_us;
  turn->finish_by_us = record->finish_by_us;
  turn->period_us = record->period_us;
  turn->input = (const char*)self->memory[0] + record->input_offset;
  turn->input_length = record->input_length;
  turn->output = (char*)self->memory[1] + record->output_offset;
  turn->output_capacity = record->output_capacity;
  turn->cause = (enum hm_cause)record->cause;
  turn->stage = record->stage;
  turn->skipped = record->skipped;
  return 1;
}
// NOLINTEND

#endif
