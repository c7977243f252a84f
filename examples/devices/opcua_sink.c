/* A sink that writes each period's result to a PLC's OPC UA server, with open62541. docs/devices.md is the guide.
 *
 * It ends when a write fails, so that no result counts as delivered which the PLC never got. systemd starts it again.
 * A PLC with several hosts has a copy on each. They know of each other only by the PLC's counter.
 */
#include <getopt.h>
#include <hollowmere.h>
#include <open62541/client_config_default.h>
#include <open62541/client_highlevel.h>
#include <open62541/plugin/log_stdout.h>
#include <signal.h>
#include <stdarg.h>
#include <sys/stat.h>

#if __BYTE_ORDER__ != __ORDER_LITTLE_ENDIAN__
#error "a result's numbers are little-endian, and are copied as they are"
#endif

static const char usage[] =
    "Usage: hollowmere-opcua-sink --node DEVICE --chain ID --server URL --cause VARIABLE --counter VARIABLE "
    "[OPTION]...\n"
    "Writes each result of a chain to an OPC UA server. A VARIABLE is a node id, such as 'ns=3;s=Reject'.\n\n"
    "  --node DEVICE        The PLC's id in the plant\n"
    "  --chain ID           The chain\n"
    "  --server URL         Such as opc.tcp://plc-1:4840\n"
    "  --value VARIABLE     Takes the next bytes of the result, as many as its type has; may be repeated\n"
    "  --cause VARIABLE     An integer: 0 with a result, and otherwise why there is none\n"
    "  --counter VARIABLE   An integer that goes up by one with each write\n"
    "  --certificate FILE   Sign and encrypt, with this certificate of the sink's own. Needs --key and --trust\n"
    "  --key FILE           Its private key\n"
    "  --trust FILE         The server's certificate\n"
    "  --uri URI            The one in the sink's certificate [default: urn:hollowmere:opcua-sink]\n"
    "  --user NAME          Log in, with the password in $OPCUA_PASSWORD. Needs --certificate\n";

enum { LOST_SERVER = 1, BAD_INPUT = 2 };
enum { MOST_VALUES = 256 };
enum { ANSWER_WITHIN_MS = 2000, SILENT_AFTER_PERIODS = 3, LEAST_SILENCE_MS = 100, WATCH_AT_FIRST_MS = 300 };

struct options {
  const char *node, *chain, *server, *certificate, *key, *trust, *uri, *user;
  /* In the order of writing. The counter is last, so that a PLC which sees it change finds the others written. */
  const char* variables[MOST_VALUES + 2];
  size_t values; /* so many come before the cause and the counter */
};

struct plc {
  UA_Client* client;
  UA_WriteValue writes[MOST_VALUES + 2]; /* each has its variable's own type and size */
  size_t result_bytes;                   /* that the values take, apart from a ByteString */
  uint64_t counter;                      /* as last read or written */
  int is_spare;                          /* another copy has written since this one last got a word in time */
};

static volatile sig_atomic_t is_stopping;

static void stop(int signal_number) { is_stopping = signal_number; }

__attribute__((format(printf, 2, 3), noreturn)) static void quit(int status, const char* format, ...) {
  va_list arguments;
  va_start(arguments, format);
  fputs("hollowmere-opcua-sink: ", stderr);
  vfprintf(stderr, format, arguments);
  fputc('\n', stderr);
  exit(status);
}

/* A fault that comes with every result would flood the log. */
static void complain(const char* words) {
  static int64_t quiet_until_us;
  if (hm_now_us() < quiet_until_us) return;
  quiet_until_us = hm_now_us() + 10000000;
  fprintf(stderr, "hollowmere-opcua-sink: %s\n", words);
}

static struct options read_options(int count, char** arguments) {
  struct options options = {.uri = "urn:hollowmere:opcua-sink"};
  const char *cause = NULL, *counter = NULL;
  const char** texts[] = {&options.node,        &options.chain, &options.server, &cause,       &counter,
                          &options.certificate, &options.key,   &options.trust,  &options.uri, &options.user};
  static const struct option known[] = {{"node", 1, NULL, 0},
                                        {"chain", 1, NULL, 0},
                                        {"server", 1, NULL, 0},
                                        {"cause", 1, NULL, 0},
                                        {"counter", 1, NULL, 0},
                                        {"certificate", 1, NULL, 0},
                                        {"key", 1, NULL, 0},
                                        {"trust", 1, NULL, 0},
                                        {"uri", 1, NULL, 0},
                                        {"user", 1, NULL, 0},
                                        {"value", 1, NULL, 'v'},
                                        {"help", 0, NULL, 'h'},
                                        {0}};
  for (int letter, index; (letter = getopt_long(count, arguments, "h", known, &index)) != -1;) {
    if (letter == 0) *texts[index] = optarg;
    if (letter == 'v' && options.values == MOST_VALUES) quit(BAD_INPUT, "at most %d values fit", MOST_VALUES);
    if (letter == 'v') options.variables[options.values++] = optarg;
    if (letter == 'h') exit(fputs(usage, stdout) < 0);
    if (letter == '?') quit(BAD_INPUT, "see --help");
  }
  if (optind < count) quit(BAD_INPUT, "%s is no option; see --help", arguments[optind]);
  if (!options.node || !options.chain || !options.server || !cause || !counter)
    quit(BAD_INPUT, "give --node, --chain, --server, --cause and --counter");
  if (!options.certificate != !options.key || !options.certificate != !options.trust)
    quit(BAD_INPUT, "give --certificate, --key and --trust together");
  if (options.user && (!options.certificate || !getenv("OPCUA_PASSWORD")))
    quit(BAD_INPUT, "--user needs $OPCUA_PASSWORD, and --certificate so that nobody can read that");
  options.variables[options.values] = cause;
  options.variables[options.values + 1] = counter;
  return options;
}

static UA_ByteString contents_of(const char* path) {
  UA_ByteString bytes = UA_BYTESTRING_NULL;
  struct stat status;
  FILE* file = fopen(path, "rb");
  if (!file || fstat(fileno(file), &status) != 0 || UA_ByteString_allocBuffer(&bytes, status.st_size) != 0 ||
      fread(bytes.data, 1, bytes.length, file) != bytes.length)
    quit(BAD_INPUT, "cannot read %s: %s", path, strerror(errno));
  fclose(file);
  return bytes;
}

static UA_Client* connect_to_server(const struct options* options) {
  UA_ClientConfig config = {.logging = UA_Log_Stdout_new(UA_LOGLEVEL_ERROR)};
  UA_StatusCode status;
  if (options->certificate) {
    const UA_ByteString trusted = contents_of(options->trust);
    status = UA_ClientConfig_setDefaultEncryption(&config, contents_of(options->certificate), contents_of(options->key),
                                                  &trusted, 1, NULL, 0);
    config.securityMode = UA_MESSAGESECURITYMODE_SIGNANDENCRYPT;
  } else {
    status = UA_ClientConfig_setDefault(&config);
  }
  if (status == UA_STATUSCODE_GOOD && options->user)
    status = UA_ClientConfig_setAuthenticationUsername(&config, options->user, getenv("OPCUA_PASSWORD"));
  if (status != UA_STATUSCODE_GOOD) quit(BAD_INPUT, "cannot use these credentials: %s", UA_StatusCode_name(status));
  UA_String_clear(&config.clientDescription.applicationUri);
  config.clientDescription.applicationUri = UA_STRING_ALLOC(options->uri);
  config.timeout = ANSWER_WITHIN_MS;
  /* A PLC has only a few sessions, and keeps that of a killed sink for so long. */
  config.requestedSessionTimeout = 5 * ANSWER_WITHIN_MS;
  UA_Client* client = UA_Client_newWithConfig(&config);
  status = client ? UA_Client_connect(client, options->server) : UA_STATUSCODE_BADOUTOFMEMORY;
  if (status != UA_STATUSCODE_GOOD)
    quit(LOST_SERVER, "cannot connect to %s: %s", options->server, UA_StatusCode_name(status));
  return client;
}

static int is_byte_string(const UA_Variant* value) {
  return UA_Variant_hasScalarType(value, &UA_TYPES[UA_TYPES_BYTESTRING]);
}

static size_t bytes_of(const UA_Variant* value) {
  return is_byte_string(value) ? 0 : value->type->memSize * (UA_Variant_isScalar(value) ? 1 : value->arrayLength);
}

/* A server takes only a variable's own type, so each is read once to learn that. */
static void look_up_variables(struct plc* plc, const struct options* options) {
  for (size_t index = 0; index < options->values + 2; ++index) {
    const char* name = options->variables[index];
    UA_WriteValue* write = &plc->writes[index];
    UA_Variant* value = &write->value.value;
    write->attributeId = UA_ATTRIBUTEID_VALUE;
    write->value.hasValue = true;
    if (UA_NodeId_parse(&write->nodeId, UA_STRING((char*)name)) != UA_STATUSCODE_GOOD)
      quit(BAD_INPUT, "%s is no node id, such as ns=3;s=Reject", name);
    const UA_StatusCode status = UA_Client_readValueAttribute(plc->client, write->nodeId, value);
    if (status != UA_STATUSCODE_GOOD) quit(BAD_INPUT, "cannot read %s: %s", name, UA_StatusCode_name(status));
    const unsigned kind = value->type ? value->type->typeKind : UA_DATATYPEKIND_VARIANT;
    if (index >= options->values) {
      if (kind < UA_DATATYPEKIND_SBYTE || kind > UA_DATATYPEKIND_UINT64 || !UA_Variant_isScalar(value))
        quit(BAD_INPUT, "%s must be an integer", name);
    } else if (kind > UA_DATATYPEKIND_DOUBLE && !(is_byte_string(value) && index + 1 == options->values)) {
      quit(BAD_INPUT, "%s must be a Boolean, a number or an array of those. Only the last may be a ByteString", name);
    } else {
      plc->result_bytes += bytes_of(value);
    }
  }
  const UA_Variant* counter = &plc->writes[options->values + 1].value.value;
  memcpy(&plc->counter, counter->data, bytes_of(counter));
}

static void read_counter(struct plc* plc, const struct options* options) {
  const UA_WriteValue* own = &plc->writes[options->values + 1];
  UA_Variant value;
  const UA_StatusCode status = UA_Client_readValueAttribute(plc->client, own->nodeId, &value);
  if (status != UA_STATUSCODE_GOOD) quit(LOST_SERVER, "has lost %s: %s", options->server, UA_StatusCode_name(status));
  if (!UA_Variant_hasScalarType(&value, own->value.value.type)) quit(LOST_SERVER, "the counter has another type now");
  plc->is_spare |= memcmp(&plc->counter, value.data, bytes_of(&value)) != 0;
  memcpy(&plc->counter, value.data, bytes_of(&value));
  UA_Variant_clear(&value);
}

/* Without a result, which is NULL, all values become zero, so that no old verdict stays. */
static void fill_values(struct plc* plc, size_t values, const UA_Byte* result, size_t length) {
  for (size_t index = 0, at = 0; index < values; ++index) {
    UA_Variant* value = &plc->writes[index].value.value;
    UA_Byte* bytes = value->data;
    for (size_t byte = 0; byte < bytes_of(value); ++byte, ++at) {
      bytes[byte] = result ? result[at] : 0;
      if (value->type->typeKind == UA_DATATYPEKIND_BOOLEAN) bytes[byte] = bytes[byte] != 0;
    }
    if (!is_byte_string(value)) continue;
    const UA_ByteString rest = {result ? length - at : 0, result ? (UA_Byte*)result + at : UA_EMPTY_ARRAY_SENTINEL};
    UA_ByteString_clear(value->data);
    if (UA_ByteString_copy(&rest, value->data) != UA_STATUSCODE_GOOD) quit(LOST_SERVER, "out of memory");
  }
}

static void write_all(struct plc* plc, const struct options* options, uint64_t cause, const void* result,
                      size_t length) {
  const size_t values = options->values;
  const int takes_the_rest = values == 0 || is_byte_string(&plc->writes[values - 1].value.value);
  if (cause == HM_OK && (takes_the_rest ? length < plc->result_bytes : length != plc->result_bytes)) {
    char words[100];
    snprintf(words, sizeof words, "a result has %zu bytes, but the values take %zu", length, plc->result_bytes);
    complain(words);
    cause = HM_FAILED;
  }
  fill_values(plc, values, cause == HM_OK ? result : NULL, length);
  ++plc->counter;
  memcpy(plc->writes[values].value.value.data, &cause, bytes_of(&plc->writes[values].value.value));
  memcpy(plc->writes[values + 1].value.value.data, &plc->counter, bytes_of(&plc->writes[values + 1].value.value));
  const UA_WriteRequest request = {.nodesToWrite = plc->writes, .nodesToWriteSize = values + 2};
  UA_WriteResponse response = UA_Client_Service_write(plc->client, request);
  if (response.responseHeader.serviceResult != UA_STATUSCODE_GOOD)
    quit(LOST_SERVER, "has lost %s: %s", options->server, UA_StatusCode_name(response.responseHeader.serviceResult));
  for (size_t index = 0; index < response.resultsSize && index < values + 2; ++index) {
    if (response.results[index] != UA_STATUSCODE_GOOD)
      quit(LOST_SERVER, "cannot write %s: %s", options->variables[index], UA_StatusCode_name(response.results[index]));
  }
  UA_WriteResponse_clear(&response);
}

/* Silence, and a cause that comes long after its period, may only mean that another host has the chain. */
static void write_unless_spare(struct plc* plc, const struct options* options, uint64_t cause) {
  read_counter(plc, options);
  if (!plc->is_spare) write_all(plc, options, cause, NULL, 0);
}

static void write_word(struct plc* plc, const struct options* options, const struct hm_turn* result) {
  if (result->cause != HM_OK && hm_now_us() > result->finish_by_us + result->period_us)
    return write_unless_spare(plc, options, result->cause);
  read_counter(plc, options);
  plc->is_spare = 0;
  write_all(plc, options, result->cause, result->input, result->input_length);
}

int main(int count, char** arguments) {
  const struct options options = read_options(count, arguments);
  static struct hm_program sink;
  static struct plc plc;
  if (!hm_open(&sink, HM_SINK, options.node, options.chain, NULL)) quit(BAD_INPUT, "a name is too long");
  plc.client = connect_to_server(&options);
  look_up_variables(&plc, &options);
  signal(SIGTERM, stop);
  signal(SIGINT, stop);
  poll(NULL, 0, WATCH_AT_FIRST_MS);
  write_unless_spare(&plc, &options, HM_LOST);
  struct hm_turn result;
  int64_t patience_us = LEAST_SILENCE_MS * 1000, silent_at_us = hm_now_us() + patience_us;
  while (!is_stopping) {
    if (hm_next(&sink, &result, LEAST_SILENCE_MS / 2)) {
      write_word(&plc, &options, &result);
      patience_us = SILENT_AFTER_PERIODS * result.period_us;
      if (patience_us < LEAST_SILENCE_MS * 1000) patience_us = LEAST_SILENCE_MS * 1000;
      silent_at_us = hm_now_us() + patience_us;
    } else if (hm_now_us() >= silent_at_us) {
      /* A sink hears nothing while its own agent is down, or its chain has ended. */
      if (sink.problem[0]) complain(sink.problem);
      write_unless_spare(&plc, &options, HM_LOST);
      silent_at_us = hm_now_us() + patience_us;
    }
    /* This renews the session's keys when they are due. */
    UA_Client_run_iterate(plc.client, 0);
  }
  write_unless_spare(&plc, &options, HM_ABSENT);
  UA_Client_delete(plc.client);
}
