/* A source that sends a GigE Vision camera's pictures, with Aravis. docs/devices.md is the guide.
 *
 * It ends when it loses the camera, so that the sinks hear `absent` and systemd starts it again. A camera obeys
 * one program at a time, so each copy has control of it only while it gets turns, and just before. */
#include <arv.h>
#include <getopt.h>
#include <hollowmere.h>
#include <signal.h>
#include <stdatomic.h>

#include "gige_times.h"

static const char usage[] =
    "Usage: hollowmere-gige-source --node DEVICE --chain ID --camera ADDRESS [OPTION]...\n"
    "Sends the pictures of a GigE Vision camera into a chain. If that has a `trigger`, each goes as soon as it has\n"
    "come, with a number of 8 bytes as its tag.\n\n"
    "  --node DEVICE      The camera's id in the plant\n"
    "  --chain ID         The chain\n"
    "  --camera ADDRESS   The camera's IPv4 address\n"
    "  --set FEATURES     GenICam features to set first, such as 'Width=2048 PixelFormat=Mono8'; may be repeated\n"
    "  --tag CHUNK        The chunk of each picture that has its tag, such as ChunkCounterValue [default: its frame "
    "id]\n"
    "  --recipe CHUNK     The chunk whose number names its recipe, such as ChunkLineStatusAll\n"
    "  --trigger          Trigger one picture for each period. Otherwise the camera's own clock or input does\n"
    "  --lead-us N        How long before each release to trigger, or to send a waiting picture [default: 2000]\n"
    "  --link-mbps N      The speed of the camera's cable, for its packet delay [default: 1000]\n";

enum { LOST_CAMERA = 1, BAD_INPUT = 2 };
enum { BUFFERS = 4, LEAST_SOCKET_BYTES = 4 << 20 };
/* How long to wait for a picture that has missed its turn, before the camera is triggered again. */
enum { LEAST_PATIENCE_US = 500000, MOST_PATIENCE_US = 10000000 };
/* Aravis gives a picture up, and asks for a packet again, after such pauses. The packet delay is added to both. */
enum { PICTURE_TIMEOUT_US = 100000, PACKET_TIMEOUT_US = 20000 };
/* The camera frees itself so long after this program's last heartbeat. That is soon enough for a repair, and outlasts
 * one repeated command. */
enum { CONTROL_LASTS_US = 1000000, HEARTBEAT_EVERY_US = 200000, ASK_FOR_CONTROL_EVERY_US = 5000 };
/* A copy without control looks so often whether the camera is still there. That is too seldom to renew a lease. */
enum { LOOK_EVERY_US = 2 * CONTROL_LASTS_US };
/* GigE Vision's own registers, which a camera's list of features need not name. */
enum { HEARTBEAT_TIMEOUT_REGISTER = 0x938, CONTROL_REGISTER = 0xa00, DESTINATION_REGISTER = 0xd18, CONTROL_BITS = 3 };
/* Aravis sends a command again if it has had no answer for 500 ms, which it counts in whole milliseconds. */
enum { REPEATED_AFTER_US = 498000 };
/* The turns have ended when none has come for so long at least. */
enum { LEAST_SILENCE_US = 100000 };
/* A turn that is due already comes so soon after the answer to the last. */
enum { NEXT_TURN_US = 20000 };
/* The camera is taken so long before its first turn, and twice the time of its set-up. */
enum { READY_AHEAD_US = 100000, LOOK_FOR_TURNS_EVERY_MS = 5 };
/* The sinks hear of at most so many pictures in a row that were lost whole. */
enum { MOST_LOST_PICTURES = 256 };
/* What Ethernet adds to each IP packet on the wire, with a VLAN tag, the preamble and the gap. */
enum { FRAME_OVERHEAD = 42 };

struct options {
  const char *node, *chain, *camera, *tag_chunk, *recipe_chunk;
  GPtrArray* features;
  int triggers;
  int64_t lead_us, link_mbps;
};

/* Triggers whose pictures have not come in their turns. The camera may have ignored them, or may still answer. */
struct owed_pictures {
  int count, has_any_come;
  int64_t first_trigger_us, last_trigger_us, patience_us;
};

struct camera {
  const struct options* options;
  ArvCamera* control;
  ArvStream* stream;
  ArvChunkParser* chunks;
  _Atomic int64_t heartbeat_us; /* when the last one was sent that found this program in control, or 0 */
  int64_t exposure_us, packet_delay_ns;
  int64_t set_up_us; /* the least time in which it was taken and set up, or 0 */
  guint packet_bytes;
  guint64 last_id;  /* of the last picture that was taken from the stream, or 0 */
  ArvBuffer* held;  /* the picture after a loss, while the sinks are told of that */
  int is_caught_up; /* the last turn found no picture waiting */
  struct owed_pictures owed;
  struct arrivals arrivals;
  uint32_t pace_kbps;
  guint32 own_address;  /* to which the camera sends once this program has set it up */
  int64_t turns_end_us; /* no turn by then means that they have ended */
  int is_offered;       /* it was left before that, in case another host has the chain */
  int is_running;       /* this program has started it, and has not stopped it, though its control may have lapsed */
  int has_been_stopped; /* while its chain ran, and the sinks have not heard that pictures may be missing */
};

static volatile sig_atomic_t is_stopping;

static void stop(int signal_number) { is_stopping = signal_number; }

G_GNUC_PRINTF(2, 3) G_NORETURN static void quit(int status, const char* format, ...) {
  va_list arguments;
  va_start(arguments, format);
  fprintf(stderr, "hollowmere-gige-source: %s\n", g_strdup_vprintf(format, arguments));
  exit(status);
}

/* A fault that comes with every picture would flood the log, but must not hide another. */
static void complain(const char* words) {
  static int64_t quiet_until_us;
  static GHashTable* said;
  if (!said) said = g_hash_table_new_full(g_str_hash, g_str_equal, g_free, NULL);
  if (hm_now_us() >= quiet_until_us) {
    quiet_until_us = hm_now_us() + 10000000;
    g_hash_table_remove_all(said);
  }
  if (!g_hash_table_add(said, g_strdup(words))) return;
  fprintf(stderr, "hollowmere-gige-source: %s\n", words);
}

static int64_t number_in(const char* option, const char* text, gint64 least, gint64 most) {
  gint64 number = 0;
  GError* error = NULL;
  if (!g_ascii_string_to_signed(text, 10, least, most, &number, &error))
    quit(BAD_INPUT, "%s: %s", option, error->message);
  return number;
}

static struct options read_options(int count, char** arguments) {
  static const struct option known[] = {{"node", 1, NULL, 'n'},
                                        {"chain", 1, NULL, 'c'},
                                        {"camera", 1, NULL, 'a'},
                                        {"set", 1, NULL, 's'},
                                        {"trigger", 0, NULL, 't'},
                                        {"lead-us", 1, NULL, 'l'},
                                        {"link-mbps", 1, NULL, 'm'},
                                        {"tag", 1, NULL, 'g'},
                                        {"recipe", 1, NULL, 'r'},
                                        {"help", 0, NULL, 'h'},
                                        {0}};
  struct options options = {.features = g_ptr_array_new(), .lead_us = 2000, .link_mbps = 1000};
  for (int letter; (letter = getopt_long(count, arguments, "h", known, NULL)) != -1;) {
    if (letter == 'n') options.node = optarg;
    if (letter == 'c') options.chain = optarg;
    if (letter == 'a') options.camera = optarg;
    if (letter == 's') g_ptr_array_add(options.features, optarg);
    if (letter == 'g') options.tag_chunk = optarg;
    if (letter == 'r') options.recipe_chunk = optarg;
    if (letter == 't') options.triggers = 1;
    if (letter == 'l') options.lead_us = number_in("--lead-us", optarg, 0, 60000000);
    if (letter == 'm') options.link_mbps = number_in("--link-mbps", optarg, 1, 400000);
    if (letter == 'h') exit(fputs(usage, stdout) < 0);
    if (letter == '?') quit(BAD_INPUT, "see --help");
  }
  if (optind < count) quit(BAD_INPUT, "%s is no option; see --help", arguments[optind]);
  if (!options.node || !options.chain || !options.camera) quit(BAD_INPUT, "give --node, --chain and --camera");
  return options;
}

/* Aravis would look for the camera by a broadcast on every network. With both addresses it speaks only to the camera.
 */
static ArvCamera* connect_to(const char* address) {
  GError* error = NULL;
  g_autoptr(GInetAddress) far = g_inet_address_new_from_string(address);
  if (!far || g_inet_address_get_family(far) != G_SOCKET_FAMILY_IPV4)
    quit(BAD_INPUT, "--camera: %s is no IPv4 address", address);
  /* This sends nothing. It only asks the kernel which of this machine's addresses leads there. */
  g_autoptr(GSocketAddress) any_port = g_inet_socket_address_new(far, 1);
  g_autoptr(GSocket) probe = g_socket_new(G_SOCKET_FAMILY_IPV4, G_SOCKET_TYPE_DATAGRAM, G_SOCKET_PROTOCOL_UDP, &error);
  if (!error) g_socket_connect(probe, any_port, NULL, &error);
  g_autoptr(GSocketAddress) near = error ? NULL : g_socket_get_local_address(probe, &error);
  g_autoptr(ArvDevice) device =
      error ? NULL : arv_gv_device_new(g_inet_socket_address_get_address(G_INET_SOCKET_ADDRESS(near)), far, &error);
  ArvCamera* camera = error ? NULL : arv_camera_new_with_device(device, &error);
  if (error) quit(LOST_CAMERA, "cannot reach a camera at %s: %s", address, error->message);
  return camera;
}

/* A camera keeps its features, and nobody would give it the software trigger that an earlier run has asked for. */
static void end_software_trigger(ArvCamera* camera, GError** error) {
  if (g_strcmp0(arv_camera_get_trigger_source(camera, NULL), "Software") == 0)
    arv_camera_set_string(camera, "TriggerMode", "Off", error);
}

static void allow_for_packet_delay(const struct camera* camera) {
  const guint pause_us = (guint)(2 * camera->packet_delay_ns / 1000);
  g_object_set(camera->stream, "frame-retention", PICTURE_TIMEOUT_US + pause_us, "packet-timeout",
               PACKET_TIMEOUT_US + pause_us, NULL);
}

static ArvGvDevice* device_of(const struct camera* camera) {
  return ARV_GV_DEVICE(arv_camera_get_device(camera->control));
}

static void close_stream(struct camera* camera) {
  g_clear_object(&camera->held);
  g_clear_object(&camera->stream);
}

/* A camera may number its pictures anew at each start, and an old stream would drop them as late. Returns the bytes of
 * a picture. */
static guint open_stream(struct camera* camera) {
  GError* error = NULL;
  close_stream(camera);
  camera->last_id = 0;
  camera->owed.count = camera->arrivals.count = 0;
  const guint bytes = arv_camera_get_payload(camera->control, &error);
  if (!error) camera->stream = arv_camera_create_stream(camera->control, NULL, NULL, &error);
  /* After a stall, Aravis's own heartbeat can note the loss of control only when this thread has taken it again. */
  if (g_error_matches(error, ARV_DEVICE_ERROR, ARV_DEVICE_ERROR_NOT_CONTROLLER) &&
      arv_gv_device_take_control(device_of(camera), NULL)) {
    g_clear_error(&error);
    camera->stream = arv_camera_create_stream(camera->control, NULL, NULL, &error);
  }
  if (error) quit(LOST_CAMERA, "cannot open the camera's stream: %s", error->message);
  /* The socket holds what comes while this process waits for a core. Linux charges a small packet several times its
   * size. */
  g_object_set(camera->stream, "socket-buffer", ARV_GV_STREAM_SOCKET_BUFFER_FIXED, "socket-buffer-size",
               (int)CLAMP((gint64)BUFFERS * bytes, LEAST_SOCKET_BYTES, G_MAXINT / 2), NULL);
  for (int index = 0; index < BUFFERS; ++index) arv_stream_push_buffer(camera->stream, arv_buffer_new(bytes, NULL));
  allow_for_packet_delay(camera);
  return bytes;
}

static guint32 read_register(const struct camera* camera, guint64 address) {
  guint32 value = 0;
  if (!arv_device_read_register(ARV_DEVICE(device_of(camera)), address, &value, NULL))
    quit(LOST_CAMERA, "the camera at %s has gone", camera->options->camera);
  return value;
}

/* The camera says only that somebody has control. That is this program, unless its heartbeats have had a long gap. */
static int has_control(const struct camera* camera) {
  const int64_t heartbeat_us = camera->heartbeat_us;
  return heartbeat_us != 0 && hm_now_us() - heartbeat_us < CONTROL_LASTS_US;
}

/* Aravis's own heartbeats are a second apart, which is too slow for CONTROL_LASTS_US. */
static gpointer send_heartbeats(gpointer data) {
  struct camera* camera = data;
  for (int64_t read_us = hm_now_us();; g_usleep(HEARTBEAT_EVERY_US)) {
    int64_t last_us = camera->heartbeat_us;
    const int64_t sent_us = hm_now_us();
    if (last_us == 0 && sent_us < read_us + LOOK_EVERY_US) continue;
    read_us = sent_us;
    const int is_kept = (read_register(camera, CONTROL_REGISTER) & CONTROL_BITS) && has_control(camera);
    if (last_us != 0) atomic_compare_exchange_strong(&camera->heartbeat_us, &last_us, is_kept ? sent_us : 0);
  }
  return NULL;
}

/* The switches give all of a hosted camera's packets priority, so it must send none while no room is booked for it. And
 * another copy may need it now. If that has it already, it refuses these commands, which is no fault. */
static void leave_camera(struct camera* camera) {
  camera->heartbeat_us = 0;
  if (camera->is_running) arv_camera_stop_acquisition(camera->control, NULL);
  camera->is_running = 0;
  close_stream(camera);
  arv_gv_device_leave_control(device_of(camera), NULL);
}

/* Sets all that this program relies on, since another may have had the camera. */
static void set_up(struct camera* camera) {
  const struct options* options = camera->options;
  GError* error = NULL;
  arv_camera_set_acquisition_mode(camera->control, ARV_ACQUISITION_MODE_CONTINUOUS, &error);
  if (!error && options->triggers) arv_camera_set_trigger(camera->control, "Software", &error);
  if (!error && !options->triggers) end_software_trigger(camera->control, &error);
  for (guint index = 0; !error && index < options->features->len; ++index)
    arv_device_set_features_from_string(ARV_DEVICE(device_of(camera)), options->features->pdata[index], &error);
  /* Aravis tries the size of the packets only for the first stream, and lowers it if they do not arrive. */
  if (!error && camera->packet_bytes)
    arv_camera_gv_set_packet_size(camera->control, (gint)camera->packet_bytes, &error);
  if (error) {
    leave_camera(camera); /* or it would refuse the next try for a while */
    quit(camera->packet_bytes ? LOST_CAMERA : BAD_INPUT, "cannot set the camera up: %s", error->message);
  }
  camera->exposure_us = (int64_t)arv_camera_get_exposure_time(camera->control, NULL);
  camera->pace_kbps = 0;
  const guint bytes = open_stream(camera);
  if (!camera->packet_bytes)
    fprintf(stderr, "hollowmere-gige-source: the camera at %s sends pictures of %u bytes\n", options->camera, bytes);
  camera->packet_bytes = arv_camera_gv_get_packet_size(camera->control, NULL);
  camera->own_address = read_register(camera, DESTINATION_REGISTER);
}

/* Whether the camera was offered only a moment ago, and no other host has taken it. */
static int is_still_set_up(const struct camera* camera) {
  return camera->is_offered && hm_now_us() < camera->turns_end_us &&
         read_register(camera, DESTINATION_REGISTER) == camera->own_address;
}

/* Asks for control until that time, and once at least. Returns whether the camera is this program's, and is set up. */
static int take_camera(struct camera* camera, int64_t until_us) {
  int64_t asked_us = hm_now_us();
  for (; !arv_gv_device_take_control(device_of(camera), NULL); asked_us = hm_now_us()) {
    /* Some cameras refuse by silence, so only a read tells whether one is still there. */
    read_register(camera, HEARTBEAT_TIMEOUT_REGISTER);
    camera->has_been_stopped = 1;
    camera->is_offered = 0;
    if (hm_now_us() + ASK_FOR_CONTROL_EVERY_US > until_us) return 0;
    g_usleep(ASK_FOR_CONTROL_EVERY_US);
  }
  const int needs_only_a_stream = is_still_set_up(camera);
  camera->is_offered = 0;
  if (needs_only_a_stream) {
    camera->heartbeat_us = asked_us;
    open_stream(camera);
    return 1;
  }
  /* A camera that refuses this keeps its own, longer time, and only its failover is slower. */
  arv_device_write_register(ARV_DEVICE(device_of(camera)), HEARTBEAT_TIMEOUT_REGISTER, CONTROL_LASTS_US / 1000, NULL);
  camera->heartbeat_us = asked_us;
  /* A copy that has died may have left it running, and a running camera refuses most settings. */
  arv_camera_stop_acquisition(camera->control, NULL);
  camera->is_running = 0;
  set_up(camera);
  const int64_t took_us = hm_now_us() - asked_us;
  if (camera->set_up_us == 0 || took_us < camera->set_up_us) camera->set_up_us = took_us;
  return 1;
}

static void require_chunk(struct camera* camera, const char* option, const char* chunk) {
  if (!chunk) return;
  if (!ARV_IS_GC_INTEGER(arv_device_get_feature(ARV_DEVICE(device_of(camera)), chunk))) {
    leave_camera(camera);
    quit(BAD_INPUT, "%s: the camera has no integer called %s", option, chunk);
  }
  if (!camera->chunks) camera->chunks = arv_camera_create_chunk_parser(camera->control);
}

/* If the camera is free, mistakes in the options show now, and not at the first turn. */
static void open_camera(struct camera* camera, const struct options* options) {
  camera->options = options;
  camera->control = connect_to(options->camera);
  require_chunk(camera, "--tag", options->tag_chunk);
  require_chunk(camera, "--recipe", options->recipe_chunk);
  g_thread_unref(g_thread_new("heartbeats", send_heartbeats, camera));
  if (arv_gv_device_is_controller(device_of(camera)) && take_camera(camera, 0)) return leave_camera(camera);
  fprintf(stderr, "hollowmere-gige-source: another program controls the camera at %s for now\n", options->camera);
}

/* A hosted camera must keep to the rate that is booked for it, and a repair can change that. */
static void keep_pace(struct camera* camera, uint32_t pace_kbps, int64_t link_mbps) {
  if (pace_kbps == 0 || pace_kbps == camera->pace_kbps) return;
  GError* error = NULL;
  const int64_t bits = 8 * ((int64_t)arv_camera_gv_get_packet_size(camera->control, &error) + FRAME_OVERHEAD);
  const int64_t delay_ns = MAX(0, (bits * 1000000 + pace_kbps - 1) / pace_kbps - bits * 1000 / link_mbps);
  /* Aravis rounds down to the camera's ticks, which would be faster than is booked. */
  const gint64 ticks_hz = error ? 0 : arv_camera_get_integer(camera->control, "ArvGevTimestampTickFrequency", &error);
  if (!error) arv_camera_gv_set_packet_delay(camera->control, delay_ns + 999999999 / MAX(ticks_hz, 1), &error);
  if (error) quit(LOST_CAMERA, "cannot set the camera's packet delay: %s", error->message);
  if (delay_ns != camera->packet_delay_ns)
    fprintf(stderr, "hollowmere-gige-source: the packet delay is now %" G_GINT64_FORMAT " ns\n", delay_ns);
  camera->pace_kbps = pace_kbps;
  camera->packet_delay_ns = delay_ns;
  allow_for_packet_delay(camera);
}

static void start_camera(struct camera* camera) {
  if (camera->is_running) return;
  GError* error = NULL;
  arv_camera_start_acquisition(camera->control, &error);
  if (error) quit(LOST_CAMERA, "cannot start the camera: %s", error->message);
  camera->is_running = 1;
}

/* Returns whether the picture follows the last one. A picture that has lost its first packet has the id of its buffer's
 * former picture, so any that is not whole counts as the next. */
static int note_id(struct camera* camera, ArvBuffer* picture) {
  const guint64 last_id = camera->last_id;
  if (arv_buffer_get_status(picture) != ARV_BUFFER_STATUS_SUCCESS) {
    camera->last_id = last_id == 0 ? 0 : last_id + 1;
    return 1;
  }
  const guint64 id = camera->last_id = arv_buffer_get_frame_id(picture);
  /* Ids of 16 bits begin again at 1. */
  return last_id == 0 || id == last_id + 1 || (last_id >= 0xffff && id == last_id + 1 - 0xffff);
}

static void discard_waiting_pictures(struct camera* camera) {
  if (camera->held) arv_stream_push_buffer(camera->stream, g_steal_pointer(&camera->held));
  for (ArvBuffer* old; (old = arv_stream_try_pop_buffer(camera->stream));) {
    note_id(camera, old);
    arv_stream_push_buffer(camera->stream, old);
  }
}

/* No signal cuts this short, since a picture that is triggered early shows another piece. */
static void sleep_until(int64_t at_us) {
  const struct timespec at = {at_us / 1000000, at_us % 1000000 * 1000};
  while (clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &at, NULL) == EINTR) continue;
}

/* Ends the turn, and gives the buffer back to the stream. */
static void send_picture(struct hm_program* source, const struct hm_turn* turn, struct camera* camera,
                         ArvBuffer* picture, int64_t taken_us) {
  size_t bytes = 0;
  const void* data = arv_buffer_get_data(picture, &bytes);
  if (arv_buffer_get_status(picture) != ARV_BUFFER_STATUS_SUCCESS) {
    complain("a picture has lost packets; check the cable, the packet size and net.core.rmem_max");
    hm_fail(source);
  } else if (bytes > turn->output_capacity) {
    complain("the pictures are larger than the chain's `bytes`");
    hm_done(source, bytes);
  } else {
    memcpy(turn->output, data, bytes);
    if (taken_us == 0) hm_done(source, bytes);
    if (taken_us != 0) hm_done_taken(source, bytes, taken_us);
  }
  arv_stream_push_buffer(camera->stream, picture);
}

static ArvBuffer* await_picture(struct camera* camera, int64_t until_us) {
  return arv_stream_timeout_pop_buffer(camera->stream, MAX(0, until_us - hm_now_us()));
}

/* Returns how many pictures that can have asked for. If only the answer is lost, the camera obeys a repeat too. */
static int trigger(struct camera* camera) {
  const int64_t began_us = hm_now_us();
  GError* error = NULL;
  arv_camera_software_trigger(camera->control, &error);
  if (error && has_control(camera)) quit(LOST_CAMERA, "cannot trigger the camera: %s", error->message);
  g_clear_error(&error);
  return 1 + (int)((hm_now_us() - began_us) / REPEATED_AFTER_US);
}

/* A picture does not name its trigger, so none counts while any is owed. Once one has come, the others get half as long
 * again as that can have taken. If none comes, a further trigger asks for one. Returns whether none is owed any more.
 */
static int settle_owed_pictures(struct camera* camera, int64_t until_us) {
  struct owed_pictures* owed = &camera->owed;
  while (owed->count > 0 && has_control(camera)) {
    const int64_t overdue_us = owed->last_trigger_us + owed->patience_us;
    ArvBuffer* late = await_picture(camera, MIN(overdue_us, until_us));
    if (late) {
      arv_stream_push_buffer(camera->stream, late);
      --owed->count;
      owed->has_any_come = 1;
      owed->patience_us = CLAMP((hm_now_us() - owed->first_trigger_us) * 3 / 2, LEAST_PATIENCE_US, MOST_PATIENCE_US);
    } else if (overdue_us > until_us) {
      return 0;
    } else if (owed->has_any_come) {
      owed->count = 0;
    } else {
      owed->count += trigger(camera);
      owed->last_trigger_us = hm_now_us();
    }
  }
  return owed->count == 0;
}

static void send_triggered(struct hm_program* source, const struct hm_turn* turn, struct camera* camera) {
  if (!settle_owed_pictures(camera, hm_now_us()) || hm_now_us() > turn->finish_by_us) return hm_fail(source);
  discard_waiting_pictures(camera);
  const int64_t triggered_us = hm_now_us();
  const int pictures = trigger(camera);
  const int64_t answered_us = hm_now_us();
  ArvBuffer* picture = pictures == 1 ? await_picture(camera, turn->finish_by_us) : NULL;
  if (picture) return send_picture(source, turn, camera, picture, triggered_us);
  camera->owed =
      (struct owed_pictures){pictures, 0, triggered_us, answered_us, LEAST_PATIENCE_US + camera->exposure_us};
  complain(pictures == 1 ? "a picture has not come in time; raise --lead-us" : "a trigger has had no answer in time");
  hm_fail(source);
}

/* The oldest goes first, so that no material passes unseen. If some has, the sinks must hear of it. */
static void send_waiting(struct hm_program* source, const struct hm_turn* turn, struct camera* camera) {
  if (camera->has_been_stopped) {
    camera->has_been_stopped = 0;
    complain("the camera was stopped for a moment, so pictures may be missing");
    return hm_fail(source);
  }
  const int was_held = camera->held != NULL, was_caught_up = camera->is_caught_up;
  ArvBuffer* picture = was_held ? g_steal_pointer(&camera->held) : arv_stream_try_pop_buffer(camera->stream);
  camera->is_caught_up = !picture;
  if (!picture) return hm_skip(source);
  if (was_held || note_id(camera, picture))
    return send_picture(source, turn, camera, picture, exposed_at(&camera->arrivals, picture, camera->exposure_us));
  complain("pictures were lost; the camera may be faster than the chain");
  camera->held = picture;
  /* A backlog would lose the next pictures too. But those that have come since the last turn are fresh. */
  if (!was_caught_up) discard_waiting_pictures(camera);
  hm_fail(source);
}

static void serve_turn(struct hm_program* source, const struct hm_turn* turn, struct camera* camera) {
  const struct options* options = camera->options;
  const int64_t due_us = turn->release_us - options->lead_us;
  /* The wait can last a period, and control can lapse at any time in it. */
  do {
    if (!has_control(camera) && !take_camera(camera, due_us)) {
      complain("another program controls the camera");
      return hm_fail(source);
    }
    keep_pace(camera, turn->pace_kbps, options->link_mbps);
    start_camera(camera);
    settle_owed_pictures(camera, due_us);
    while (has_control(camera) && hm_now_us() < due_us) sleep_until(MIN(due_us, hm_now_us() + HEARTBEAT_EVERY_US / 4));
    camera->has_been_stopped |= !has_control(camera);
  } while (hm_now_us() < due_us);
  if (!has_control(camera)) {
    complain("control of the camera has lapsed, since it did not answer or this program stalled");
    return hm_fail(source);
  }
  (options->triggers ? send_triggered : send_waiting)(source, turn, camera);
}

/* Returns whether the picture has that chunk. */
static int read_chunk(const struct camera* camera, ArvBuffer* picture, const char* chunk, gint64* number) {
  if (!picture) return 0;
  g_autoptr(GError) error = NULL;
  if (arv_buffer_has_chunks(picture))
    *number = arv_chunk_parser_get_integer_value(camera->chunks, picture, chunk, &error);
  if (arv_buffer_has_chunks(picture) && !error) return 1;
  complain("a picture lacks the chunk for --tag or --recipe; --set ChunkModeActive, ChunkSelector and ChunkEnable");
  return 0;
}

/* Without a picture or its chunks, the sinks hear that the part has failed. Its tag is empty if that is unknown. */
static void push_part(struct hm_program* source, const struct camera* camera, guint64 id, ArvBuffer* picture,
                      int64_t taken_us) {
  const struct options* options = camera->options;
  gint64 number = (gint64)id, recipe_number = 0;
  const int has_tag = !options->tag_chunk || read_chunk(camera, picture, options->tag_chunk, &number);
  const int has_recipe = !options->recipe_chunk || read_chunk(camera, picture, options->recipe_chunk, &recipe_number);
  const gint64 tag = GINT64_TO_LE(number);
  const size_t tag_bytes = has_tag ? sizeof tag : 0;
  if (picture && has_tag && has_recipe) {
    g_autofree char* recipe = options->recipe_chunk ? g_strdup_printf("%" G_GINT64_FORMAT, recipe_number) : NULL;
    size_t bytes = 0;
    const void* data = arv_buffer_get_data(picture, &bytes);
    const enum hm_uptake uptake = hm_push(source, data, bytes, taken_us, &tag, tag_bytes, recipe);
    if (uptake != HM_TAKEN) complain(hm_uptake_text(uptake));
    if (uptake != HM_FRAME_TOO_LARGE && uptake != HM_NO_SUCH_RECIPE) return;
  }
  const enum hm_uptake uptake = hm_push(source, NULL, 0, taken_us, &tag, tag_bytes, NULL);
  if (uptake != HM_TAKEN) complain(hm_uptake_text(uptake));
}

/* For a chain with a trigger. The agent holds a burst, so no picture waits here. */
static void push_next_picture(struct hm_program* source, struct camera* camera) {
  const struct options* options = camera->options;
  if (options->triggers)
    quit(BAD_INPUT, "the chain has a trigger, so the camera's own input must fire it: leave out --trigger");
  const int64_t until_us = hm_now_us() + LOOK_FOR_TURNS_EVERY_MS * 1000;
  if (!has_control(camera) && !take_camera(camera, until_us)) {
    complain("another program controls the camera");
    return sleep_until(until_us);
  }
  keep_pace(camera, hm_pace_kbps(source), options->link_mbps);
  start_camera(camera);
  ArvBuffer* picture = await_picture(camera, until_us);
  if (!picture) return;
  const guint64 last_id = camera->last_id;
  const int64_t taken_us = exposed_at(&camera->arrivals, picture, camera->exposure_us);
  if (!note_id(camera, picture)) {
    complain("pictures were lost");
    const guint64 lost = camera->last_id > last_id ? camera->last_id - last_id - 1 : camera->last_id + 0xfffe - last_id;
    for (guint64 id = last_id + 1; id <= last_id + MIN(lost, MOST_LOST_PICTURES); ++id)
      push_part(source, camera, camera->last_id > last_id ? id : (id - 1) % 0xffff + 1, NULL, taken_us);
  }
  const int is_whole = arv_buffer_get_status(picture) == ARV_BUFFER_STATUS_SUCCESS;
  if (!is_whole) complain("a picture has lost packets; check the cable, the packet size and net.core.rmem_max");
  push_part(source, camera, camera->last_id, is_whole ? picture : NULL, taken_us);
  arv_stream_push_buffer(camera->stream, picture);
}

/* The next turn comes at this one's release, or up to a period later in a move. */
static int64_t turns_end_at(const struct hm_turn* turn) {
  return MAX(turn->release_us + 2 * turn->period_us, hm_now_us() + LEAST_SILENCE_US);
}

/* Another host's first trigger can be only a period away, and a triggered camera that owes nothing loses nothing by a
 * stop. So that one is offered before the turns are known to have ended. */
static int64_t leave_at(const struct hm_turn* turn, const struct camera* camera) {
  if (!camera->options->triggers || turn->pace_kbps == 0 || camera->owed.count > 0) return camera->turns_end_us;
  /* If the camera is too slow to change hands within a period, haste gains nothing, and a late turn would cost frames.
   */
  if (camera->set_up_us > turn->period_us / 2)
    return MAX(turn->release_us + MAX(turn->period_us, LEAST_SILENCE_US) / 2, hm_now_us() + NEXT_TURN_US);
  return MAX(turn->release_us + turn->period_us / 2, hm_now_us() + MIN(NEXT_TURN_US, turn->period_us / 8));
}

/* A set-up within the first turn would cost a short period its first frames. If another host still has the camera, the
 * first turn asks for it. */
static int get_ready(struct camera* camera) {
  return !(read_register(camera, CONTROL_REGISTER) & CONTROL_BITS) && take_camera(camera, 0);
}

int main(int count, char** arguments) {
  static struct options options;
  static struct hm_program source;
  static struct camera camera;
  options = read_options(count, arguments);
  if (!hm_open(&source, HM_SOURCE, options.node, options.chain, NULL)) quit(BAD_INPUT, "a name is too long");
  open_camera(&camera, &options);
  if (!options.triggers) begin_watching_for_stalls();
  signal(SIGTERM, stop);
  signal(SIGINT, stop);
  struct hm_turn turn, last = {0};
  for (int64_t leave_at_us = 0, ready_for_us = 0; !is_stopping;) {
    const int is_pushing = hm_is_served(&source);
    if (is_pushing) {
      push_next_picture(&source, &camera);
      leave_at_us = hm_now_us() + NEXT_TURN_US;
    }
    if (!hm_next(&source, &turn, is_pushing ? 0 : camera.stream ? 2 : LOOK_FOR_TURNS_EVERY_MS)) {
      if (source.problem[0]) complain(source.problem);
      if (camera.stream && (source.problem[0] || hm_now_us() > leave_at_us)) {
        camera.is_offered = has_control(&camera) && leave_at_us < camera.turns_end_us;
        leave_camera(&camera);
      }
      const int64_t first_us = hm_first_turn_us(&source), left_us = first_us - hm_now_us();
      if (!camera.stream && first_us != ready_for_us && left_us > 0 &&
          left_us < READY_AHEAD_US + 2 * camera.set_up_us) {
        ready_for_us = first_us;
        if (get_ready(&camera)) leave_at_us = first_us + LEAST_SILENCE_US;
      }
      continue;
    }
    /* After a break in the turns, of which the sinks have heard, the pictures that wait are as old as that. Without
     * one, the camera may still have been stopped, since a longer period looks like the end of the turns. */
    const int is_break =
        last.period_us == 0 || turn.release_us > last.release_us + 2 * MAX(turn.period_us, last.period_us);
    if (is_break && camera.stream && !options.triggers) discard_waiting_pictures(&camera);
    camera.has_been_stopped = !is_break && (camera.has_been_stopped || !has_control(&camera));
    serve_turn(&source, &turn, &camera);
    last = turn;
    camera.turns_end_us = turns_end_at(&turn);
    leave_at_us = leave_at(&turn, &camera);
  }
  if (camera.stream) leave_camera(&camera);
  hm_close(&source);
}
