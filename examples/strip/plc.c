/* The sink: keeps the newest result in Modbus TCP holding registers, on a free port of 127.0.0.1.
 * CAUSE is 0 only while results come. It prints that port, and then "instance latency_us cause" and the defects' boxes
 * for each period. */
#include <hollowmere.h>
#include <modbus/modbus.h>
#include <netinet/in.h>
#include <pthread.h>
#include <sys/select.h>

enum { PERIODS, CAUSE, DEFECTS, ALL_DEFECTS, REGISTERS };
enum { SILENT_AFTER_MS = 100 };

static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static uint16_t newest[REGISTERS] = {[CAUSE] = HM_LOST};
static modbus_t* server;
static int listener;

/* It answers from a copy, so that a slow client never holds up the sink. Returns 0 if the client has gone. */
static int answer(int client, modbus_mapping_t* copy) {
  uint8_t query[MODBUS_TCP_MAX_ADU_LENGTH];
  modbus_set_socket(server, client);
  const int length = modbus_receive(server, query);
  if (length <= 0) return length == 0;
  pthread_mutex_lock(&lock);
  memcpy(copy->tab_registers, newest, sizeof newest);
  pthread_mutex_unlock(&lock);
  return modbus_reply(server, query, length, copy) >= 0;
}

static void* serve(void* unused) {
  modbus_mapping_t* copy = modbus_mapping_new(0, 0, REGISTERS, 0);
  fd_set watched;
  FD_ZERO(&watched);
  FD_SET(listener, &watched);
  for (fd_set ready = watched; select(FD_SETSIZE, &ready, NULL, NULL, NULL) > 0; ready = watched) {
    for (int socket = 0; socket < FD_SETSIZE; ++socket) {
      if (!FD_ISSET(socket, &ready)) continue;
      if (socket == listener) {
        const int client = accept(listener, NULL, NULL);
        if (client >= FD_SETSIZE) close(client);
        if (client >= 0 && client < FD_SETSIZE) FD_SET(client, &watched);
      } else if (!answer(socket, copy)) {
        FD_CLR(socket, &watched);
        close(socket);
      }
    }
  }
  return unused;
}

/* Returns 0 after SILENT_AFTER_MS. hm_next() also does so when a signal was handled, which is no silence. */
static int await_result(struct hm_program* sink, struct hm_turn* result) {
  const int64_t end_ms = hm_now_us() / 1000 + SILENT_AFTER_MS;
  for (int64_t left_ms = SILENT_AFTER_MS; left_ms > 0; left_ms = end_ms - hm_now_us() / 1000) {
    if (hm_next(sink, result, (int)left_ms)) return 1;
  }
  return 0;
}

int main(void) {
  struct sockaddr_in address;
  socklen_t size = sizeof address;
  pthread_t thread;
  struct hm_program sink;
  struct hm_turn result;
  server = modbus_new_tcp("127.0.0.1", 0);
  listener = modbus_tcp_listen(server, 4);
  if (getsockname(listener, (struct sockaddr*)&address, &size) || pthread_create(&thread, NULL, serve, NULL)) return 1;
  setlinebuf(stdout);
  printf("%d\n", ntohs(address.sin_port));

  hm_open(&sink, HM_SINK, "plc", "strip", NULL);
  for (;;) {
    /* A sink hears nothing while its own agent is down, and the last verdict must not stand for that time. */
    if (!await_result(&sink, &result)) {
      pthread_mutex_lock(&lock);
      newest[CAUSE] = HM_LOST;
      newest[DEFECTS] = 0;
      pthread_mutex_unlock(&lock);
      continue;
    }
    const uint16_t* boxes = result.input;
    const size_t numbers = result.input_length / sizeof *boxes;
    printf("%ld %ld %s", result.instance, hm_now_us() - result.release_us, hm_cause_name(result.cause));
    for (size_t i = 0; i < numbers; ++i) printf(" %d", boxes[i]);
    printf("\n");
    pthread_mutex_lock(&lock);
    ++newest[PERIODS];
    newest[CAUSE] = result.cause;
    newest[DEFECTS] = numbers / 4;
    newest[ALL_DEFECTS] += numbers / 4;
    pthread_mutex_unlock(&lock);
  }
}
