/* The OPC UA sink's session with its PLC: one function for each request. opcua_sink.c decides when to make them. */
#ifndef OPCUA_PLC_H
#define OPCUA_PLC_H

#include <hollowmere.h>
#include <open62541/client.h>

enum { LOST_SERVER = 1, BAD_INPUT = 2 };
enum { MOST_VALUES = 256 };
/* A server ends a session that has had no request for so long, and then refuses a write that was held up on its way.
 * That is before the repair of a chain whose host is cut off, so such a write cannot follow the next host's. */
enum { SESSION_MS = 500 };

struct options {
  const char *node, *chain, *server, *certificate, *key, *trust, *uri, *user;
  const char* variables[MOST_VALUES + 2];
  size_t values;      /* so many come before the cause and the counter */
  size_t first_value; /* 1 if the first of those takes the tag */
};

struct plc {
  const struct options* options;
  UA_Client* client;
  UA_WriteValue writes[MOST_VALUES + 2]; /* each has its variable's own type and size */
  size_t result_bytes;                   /* that the values take, apart from a ByteString */
  size_t longest_written;                /* the bytes of the longest result that the server has taken */
  uint64_t counter_mask;                 /* the bits that the counter's type has */
  char refusal[512];                     /* of the last write that was REFUSED */
  const struct hm_turn* result;          /* for which the writes are made, or NULL */
};

enum integer { CAUSE, COUNTER };

/* A write that is TAKEN_BACK has had no answer, or no session. The server may have taken it, but cannot do so any
 * later. */
enum outcome { WRITTEN, REFUSED, TAKEN_BACK };

__attribute__((format(printf, 2, 3), noreturn)) void quit(int status, const char* format, ...);

/* All of these end the program if the server is lost. */
void open_plc(struct plc* plc, const struct options* options);
uint64_t read_integer(struct plc* plc, enum integer which);
int takes_length(const struct plc* plc, size_t length);
/* Writes the tag, the values and the cause. Without a result, which is NULL, all values become zero, and so does the
 * tag without a part. */
enum outcome write_verdict(struct plc* plc, uint64_t cause, const struct hm_turn* part, const void* result,
                           size_t length);
/* Whether the values and the cause are still those that this program wrote last. */
int holds_last_verdict(struct plc* plc);
enum outcome write_counter(struct plc* plc, uint64_t count);

#endif
