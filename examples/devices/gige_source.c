/* A source that sends a GigE Vision camera's pictures, with Aravis. docs/devices.md is the guide.
 *
 * It ends when it loses the camera, so that the sinks hear `absent` and systemd starts it again. */
#include <arv.h>
#include <getopt.h>
#include <hollowmere.h>
#include <signal.h>
#include <stdatomic.h>

static const char usage[] =
    "Usage: hollowmere-gige-source --node DEVICE --chain ID --camera ADDRESS [OPTION]...\n"
    "Sends the pictures of a GigE Vision camera into a chain.\n\n"
    "  --node DEVICE      The camera's id in the plant\n"
    "  --chain ID         The chain\n"
    "  --camera ADDRESS   The camera's IPv4 address\n"
    "  --set FEATURES     GenICam features to set first, such as 'Width=2048 PixelFormat=Mono8'; may be repeated\n"
    "  --trigger          Trigger one picture for each period. Otherwise the camera's own clock or input does\n"
    "  --lead-us N        How long before each release to trigger, or to send a waiting picture [default: 2000]\n"
    "  --link-mbps N      The speed of the camera's cable, for its packet delay [default: 1000]\n";

enum { LOST_CAMERA = 1, BAD_INPUT = 2 };
enum { BUFFERS = 4, LEAST_SOCKET_BYTES = 4 << 20 };
/* How long to wait for a picture that has missed its turn, before the camera is triggered again. */
enum { LEAST_PATIENCE_US = 500000, MOST_PATIENCE_US = 10000000 };
/* Aravis gives a picture up, and asks for a packet again, after such pauses. The packet delay is added to both. */
enum { PICTURE_TIMEOUT_US = 100000, PACKET_TIMEOUT_US = 20000 };
/* What Ethernet adds to each IP packet on the wire, with a VLAN tag, the preamble and the gap. */
enum { FRAME_OVERHEAD = 42 };

struct options {
  const char *node, *chain, *camera;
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
  ArvCamera* control;
  ArvStream* stream;
  int64_t exposure_us, packet_delay_ns;
  guint64 last_id; /* of the last picture that was taken from the stream, or 0 */
  struct owed_pictures owed;
  uint32_t pace_kbps;
  int is_running;
};

static volatile sig_atomic_t is_stopping;
static atomic_int has_lost_control;

static void stop(int signal_number) { is_stopping = signal_number; }

static void note_lost_control(void) { has_lost_control = 1; }

G_GNUC_PRINTF(2, 3) G_NORETURN static void quit(int status, const char* format, ...) {
  va_list arguments;
  va_start(arguments, format);
  fprintf(stderr, "hollowmere-gige-source: %s\n", g_strdup_vprintf(format, arguments));
  exit(status);
}

/* A fault that comes with every picture would flood the log. */
static void complain(const char* words) {
  static int64_t quiet_until_us;
  if (hm_now_us() < quiet_until_us) return;
  quiet_until_us = hm_now_us() + 10000000;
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
  static const struct option known[] = {
      {"node", 1, NULL, 'n'},      {"chain", 1, NULL, 'c'},   {"camera", 1, NULL, 'a'},
      {"set", 1, NULL, 's'},       {"trigger", 0, NULL, 't'}, {"lead-us", 1, NULL, 'l'},
      {"link-mbps", 1, NULL, 'm'}, {"help", 0, NULL, 'h'},    {0}};
  struct options options = {.features = g_ptr_array_new(), .lead_us = 2000, .link_mbps = 1000};
  for (int letter; (letter = getopt_long(count, arguments, "h", known, NULL)) != -1;) {
    if (letter == 'n') options.node = optarg;
    if (letter == 'c') options.chain = optarg;
    if (letter == 'a') options.camera = optarg;
    if (letter == 's') g_ptr_array_add(options.features, optarg);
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
  if (!arv_gv_device_is_controller(ARV_GV_DEVICE(device)))
    quit(LOST_CAMERA, "another program controls the camera at %s", address);
  g_signal_connect(device, "control-lost", note_lost_control, NULL);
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

/* Returns the bytes of a picture. */
static guint open_stream(struct camera* camera) {
  GError* error = NULL;
  g_clear_object(&camera->stream);
  camera->last_id = 0;
  camera->owed.count = 0;
  const guint bytes = arv_camera_get_payload(camera->control, &error);
  if (!error) camera->stream = arv_camera_create_stream(camera->control, NULL, NULL, &error);
  if (error) quit(LOST_CAMERA, "cannot open the camera's stream: %s", error->message);
  /* The socket holds what comes while this process waits for a core. Linux charges a small packet several times its
   * size. */
  g_object_set(camera->stream, "socket-buffer", ARV_GV_STREAM_SOCKET_BUFFER_FIXED, "socket-buffer-size",
               (int)CLAMP((gint64)BUFFERS * bytes, LEAST_SOCKET_BYTES, G_MAXINT / 2), NULL);
  for (int index = 0; index < BUFFERS; ++index) arv_stream_push_buffer(camera->stream, arv_buffer_new(bytes, NULL));
  allow_for_packet_delay(camera);
  return bytes;
}

static struct camera open_camera(const struct options* options) {
  struct camera camera = {.control = connect_to(options->camera)};
  GError* error = NULL;
  arv_camera_set_acquisition_mode(camera.control, ARV_ACQUISITION_MODE_CONTINUOUS, &error);
  if (!error && options->triggers) arv_camera_set_trigger(camera.control, "Software", &error);
  if (!error && !options->triggers) end_software_trigger(camera.control, &error);
  for (guint index = 0; !error && index < options->features->len; ++index)
    arv_device_set_features_from_string(arv_camera_get_device(camera.control), options->features->pdata[index], &error);
  if (error) {
    g_object_unref(camera.control); /* or it would refuse the next try for some seconds */
    quit(BAD_INPUT, "cannot set the camera up: %s", error->message);
  }
  camera.exposure_us = (int64_t)arv_camera_get_exposure_time(camera.control, NULL);
  const guint bytes = open_stream(&camera);
  fprintf(stderr, "hollowmere-gige-source: the camera at %s sends pictures of %u bytes\n", options->camera, bytes);
  return camera;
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
  fprintf(stderr, "hollowmere-gige-source: the packet delay is now %" G_GINT64_FORMAT " ns\n", delay_ns);
  camera->pace_kbps = pace_kbps;
  camera->packet_delay_ns = delay_ns;
  allow_for_packet_delay(camera);
}

/* The switches give all of a hosted camera's packets priority, so it must send none while no room is booked for it. */
static void set_running(struct camera* camera, int is_running) {
  if (is_running == camera->is_running) return;
  GError* error = NULL;
  (is_running ? arv_camera_start_acquisition : arv_camera_stop_acquisition)(camera->control, &error);
  if (error) quit(LOST_CAMERA, "cannot %s the camera: %s", is_running ? "start" : "stop", error->message);
  camera->is_running = is_running;
  /* A camera may number its pictures anew at the next start, and the old stream would drop them as late. */
  if (!is_running) open_stream(camera);
}

static void discard_waiting_pictures(struct camera* camera) {
  for (ArvBuffer* old; (old = arv_stream_try_pop_buffer(camera->stream));) {
    camera->last_id = arv_buffer_get_frame_id(old);
    arv_stream_push_buffer(camera->stream, old);
  }
}

/* No signal cuts this short, since a picture that is triggered early shows another piece. */
static void sleep_until(int64_t at_us) {
  const struct timespec at = {at_us / 1000000, at_us % 1000000 * 1000};
  while (clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &at, NULL) == EINTR) continue;
}

/* The host stamps a picture's first packet by its wall clock, and a camera sends that when the exposure has ended. */
static int64_t exposed_at(const struct camera* camera, ArvBuffer* picture) {
  const int64_t age_us = g_get_real_time() - (int64_t)(arv_buffer_get_system_timestamp(picture) / 1000);
  return hm_now_us() - age_us - camera->exposure_us;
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
    hm_done_taken(source, bytes, taken_us);
  }
  arv_stream_push_buffer(camera->stream, picture);
}

static ArvBuffer* await_picture(struct camera* camera, int64_t until_us) {
  return arv_stream_timeout_pop_buffer(camera->stream, MAX(0, until_us - hm_now_us()));
}

static void trigger(struct camera* camera) {
  GError* error = NULL;
  arv_camera_software_trigger(camera->control, &error);
  if (error) quit(LOST_CAMERA, "cannot trigger the camera: %s", error->message);
}

/* A picture does not name its trigger, so none counts while any is owed. Once one has come, the others get half as long
 * again as that can have taken. If none comes, a further trigger asks for one. Returns whether none is owed any more.
 */
static int settle_owed_pictures(struct camera* camera, int64_t until_us) {
  struct owed_pictures* owed = &camera->owed;
  while (owed->count > 0) {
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
      owed->last_trigger_us = hm_now_us();
      ++owed->count;
      trigger(camera);
    }
  }
  return 1;
}

static void send_triggered(struct hm_program* source, const struct hm_turn* turn, struct camera* camera) {
  if (!settle_owed_pictures(camera, hm_now_us())) return hm_fail(source);
  discard_waiting_pictures(camera);
  const int64_t triggered_us = hm_now_us();
  trigger(camera);
  ArvBuffer* picture = await_picture(camera, turn->finish_by_us);
  if (picture) return send_picture(source, turn, camera, picture, triggered_us);
  camera->owed = (struct owed_pictures){1, 0, triggered_us, triggered_us, LEAST_PATIENCE_US + camera->exposure_us};
  complain("a picture has not come in time; raise --lead-us");
  hm_fail(source);
}

/* The oldest goes first, so that no material passes unseen. If some has, the sinks must hear of it. */
static void send_waiting(struct hm_program* source, const struct hm_turn* turn, struct camera* camera) {
  ArvBuffer* picture = arv_stream_try_pop_buffer(camera->stream);
  if (!picture) return hm_skip(source);
  const guint64 id = arv_buffer_get_frame_id(picture);
  /* Ids of 16 bits begin again at 1. */
  const int is_next = camera->last_id == 0 || id == camera->last_id + 1 || (camera->last_id == 0xffff && id == 1);
  camera->last_id = id;
  if (is_next) return send_picture(source, turn, camera, picture, exposed_at(camera, picture));
  complain("pictures were lost; the camera may be faster than the chain");
  arv_stream_push_buffer(camera->stream, picture);
  discard_waiting_pictures(camera);
  hm_fail(source);
}

int main(int count, char** arguments) {
  const struct options options = read_options(count, arguments);
  static struct hm_program source;
  if (!hm_open(&source, HM_SOURCE, options.node, options.chain, NULL)) quit(BAD_INPUT, "a name is too long");
  struct camera camera = open_camera(&options);
  signal(SIGTERM, stop);
  signal(SIGINT, stop);
  struct hm_turn turn;
  int64_t next_release_by_us = 0;
  while (!is_stopping && !has_lost_control) {
    if (!hm_next(&source, &turn, 100)) {
      if (source.problem[0]) complain(source.problem);
      if (hm_now_us() > next_release_by_us) set_running(&camera, 0);
      continue;
    }
    keep_pace(&camera, turn.pace_kbps, options.link_mbps);
    /* After a break in the turns, the pictures that wait are as old as that. */
    if (turn.release_us > next_release_by_us) discard_waiting_pictures(&camera);
    next_release_by_us = turn.release_us + 2 * turn.period_us;
    set_running(&camera, 1);
    settle_owed_pictures(&camera, turn.release_us - options.lead_us);
    sleep_until(turn.release_us - options.lead_us);
    (options.triggers ? send_triggered : send_waiting)(&source, &turn, &camera);
  }
  hm_close(&source);
  if (has_lost_control) quit(LOST_CAMERA, "the camera at %s has gone", options.camera);
  arv_camera_stop_acquisition(camera.control, NULL);
  g_object_unref(camera.stream);
  g_object_unref(camera.control);
}
