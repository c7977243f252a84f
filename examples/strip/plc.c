/* The sink: keeps the newest result in Modbus TCP holding registers, on a free port of 127.0.0.1.
 * It prints that port, and then "instance latency_us cause" and the defects' boxes for each period. */
#include <hollowmere.h>
#include <modbus/modbus.h>
#include <netinet/in.h>
#include <pthread.h>

enum { PERIODS, CAUSE, DEFECTS, ALL_DEFECTS, REGISTERS };

static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static uint16_t newest[REGISTERS];
static modbus_t* server;
static int listener;

/* It answers from a copy, so that a slow client never holds up the sink. */
static void* serve(void* unused) {
  modbus_mapping_t* copy = modbus_mapping_new(0, 0, REGISTERS, 0);
  uint8_t query[MODBUS_TCP_MAX_ADU_LENGTH];
  while (modbus_tcp_accept(server, &listener) >= 0) {
    for (int length; (length = modbus_receive(server, query)) > 0;) {
      pthread_mutex_lock(&lock);
      memcpy(copy->tab_registers, newest, sizeof newest);
      pthread_mutex_unlock(&lock);
      modbus_reply(server, query, length, copy);
    }
    modbus_close(server);
  }
  return unused;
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
  while (hm_next(&sink, &result, -1)) {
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
