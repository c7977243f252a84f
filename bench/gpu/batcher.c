/* The rival: a plain dynamic batcher, as a library for trials.py. TCP fills a pool of frames, and each model has a
 * queue. A batch starts when it is full or its first frame has waited long enough. Frames past their deadline are
 * dropped. */
#define _GNU_SOURCE
#include <pthread.h>
#include <sys/queue.h>

#include "wire.h"

struct frame {
  char* data;
  int socket;
  int64_t came_us, deadline_us;
  STAILQ_ENTRY(frame) link;
};
STAILQ_HEAD(frames, frame);

static struct queue {
  struct frames waiting, running;
  int waiting_count;
  pthread_cond_t wake;
} queues[2];
static struct frames pool;
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;

static struct frame* take(struct frames* frames) {
  struct frame* first = STAILQ_FIRST(frames);
  if (first) STAILQ_REMOVE_HEAD(frames, link);
  return first;
}

void reset(char** places, int count) {
  static struct frame* all;
  all = realloc(all, count * sizeof *all);
  STAILQ_INIT(&pool);
  for (int i = 0; i < count; ++i) {
    all[i].data = places[i];
    STAILQ_INSERT_TAIL(&pool, &all[i], link);
  }
  for (struct queue* queue = queues; queue < queues + 2; ++queue) {
    *queue = (struct queue){.wake = PTHREAD_COND_INITIALIZER};
    STAILQ_INIT(&queue->waiting);
    STAILQ_INIT(&queue->running);
  }
}

/* Serves one camera until it hangs up. */
void read_frames(int socket) {
  go_ahead_of_other_work();
  for (struct head head; recv(socket, &head, sizeof head, MSG_WAITALL) == sizeof head;) {
    pthread_mutex_lock(&mutex);
    struct frame* frame = take(&pool);
    pthread_mutex_unlock(&mutex);
    if (recv(socket, frame ? frame->data : NULL, head.bytes, MSG_WAITALL | (frame ? 0 : MSG_TRUNC)) != head.bytes)
      return;
    if (!frame) continue;
    sleep_until(head.arrives_us);
    *frame = (struct frame){frame->data, socket, hm_now_us(), head.deadline_us};
    struct queue* queue = &queues[head.queue];
    pthread_mutex_lock(&mutex);
    STAILQ_INSERT_TAIL(&queue->waiting, frame, link);
    ++queue->waiting_count;
    pthread_mutex_unlock(&mutex);
    pthread_cond_signal(&queue->wake);
  }
}

static void wait_for(struct queue* queue, int count, int64_t until_us) {
  const struct timespec end = at(until_us);
  while (queue->waiting_count < count && hm_now_us() < until_us) {
    pthread_cond_clockwait(&queue->wake, &mutex, CLOCK_MONOTONIC, &end);
  }
}

int next_batch(int number, int most, int delay_us, char** places) {
  struct queue* queue = &queues[number];
  int count = 0;
  pthread_mutex_lock(&mutex);
  wait_for(queue, 1, hm_now_us() + 50000);
  if (queue->waiting_count) wait_for(queue, most, STAILQ_FIRST(&queue->waiting)->came_us + delay_us);
  for (struct frame* frame; count < most && (frame = take(&queue->waiting)); --queue->waiting_count) {
    if (frame->deadline_us < hm_now_us()) {
      STAILQ_INSERT_HEAD(&pool, frame, link);
    } else {
      STAILQ_INSERT_TAIL(&queue->running, frame, link);
      places[count++] = frame->data;
    }
  }
  pthread_mutex_unlock(&mutex);
  return count;
}

void answer(int number, const char* results) {
  for (struct frame* frame; (frame = take(&queues[number].running)); results += RESULT_BYTES) {
    send(frame->socket, results, RESULT_BYTES, MSG_NOSIGNAL);
    pthread_mutex_lock(&mutex);
    STAILQ_INSERT_HEAD(&pool, frame, link);
    pthread_mutex_unlock(&mutex);
  }
}
