/* A sink that writes each period's result to a PLC's OPC UA server, with open62541. docs/devices.md is the guide.
 *
 * It ends when it cannot write, so that no result counts as delivered which the PLC never got. systemd starts it again.
 * A PLC with several hosts has a copy on each. They know of each other only by the PLC's counter.
 */
#include <getopt.h>
#include <hollowmere.h>
#include <open62541/client_config_default.h>
#include <open62541/client_highlevel.h>
#include <open62541/plugin/log_stdout.h>
#include <openssl/store.h>
#include <openssl/x509.h>
#include <signal.h>
#include <stdarg.h>
#include <sys/param.h>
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
/* A PLC has only a few sessions, and keeps that of a killed sink for so long. */
enum { SESSION_MS = 10000 };
/* The deadline ends when the sink has a result. Writing it may then take a period, and no more than this. */
enum { LONGEST_WRITING_US = 100000 };
/* Results that come together are written half a period apart, or this far, so that the PLC can act on each. */
enum { LONGEST_SPACING_US = 50000 };
enum { TAKEOVER_MARGIN_US = 10000 };

struct options {
  const char *node, *chain, *server, *certificate, *key, *trust, *uri, *user;
  const char* variables[MOST_VALUES + 2];
  size_t values; /* so many come before the cause and the counter */
};

struct plc {
  UA_Client* client;
  UA_WriteValue writes[MOST_VALUES + 2]; /* each has its variable's own type and size */
  size_t result_bytes;                   /* that the values take, apart from a ByteString */
  uint64_t counter;                      /* as last read or written */
  int64_t counter_read_us, held_until_us;
  int64_t period_us; /* 0 before the first word */
  int holds_result;  /* and not a cause */
  int is_spare;      /* another copy has written since this one last got a word in time */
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

static X509* trusted_certificate;

static X509* certificate_in(const char* path) {
  OSSL_STORE_CTX* store = OSSL_STORE_open(path, NULL, NULL, NULL, NULL);
  OSSL_STORE_INFO* found = store && OSSL_STORE_expect(store, OSSL_STORE_INFO_CERT) ? OSSL_STORE_load(store) : NULL;
  X509* certificate = found ? OSSL_STORE_INFO_get1_CERT(found) : NULL;
  if (!certificate) quit(BAD_INPUT, "cannot read a certificate from %s", path);
  OSSL_STORE_INFO_free(found);
  OSSL_STORE_close(store);
  return certificate;
}

/* A server's own certificate comes first. Those of its authorities may follow, and count for nothing. */
static UA_StatusCode verify_server(const UA_CertificateVerification* unused, const UA_ByteString* certificates) {
  (void)unused;
  const unsigned char* bytes = certificates->data;
  X509* own = d2i_X509(NULL, &bytes, (long)certificates->length);
  const int is_trusted = own && X509_cmp(own, trusted_certificate) == 0;
  X509_free(own);
  return is_trusted ? UA_STATUSCODE_GOOD : UA_STATUSCODE_BADCERTIFICATEUNTRUSTED;
}

static int is_usable(const UA_EndpointDescription* endpoint, const UA_ClientConfig* config, UA_UserTokenType login) {
  int has_policy = 0, has_login = 0;
  for (size_t index = 0; index < config->securityPoliciesSize; ++index)
    has_policy |= UA_String_equal(&config->securityPolicies[index].policyUri, &endpoint->securityPolicyUri);
  for (size_t index = 0; index < endpoint->userIdentityTokensSize; ++index)
    has_login |= endpoint->userIdentityTokens[index].tokenType == login;
  return has_policy && has_login && endpoint->securityMode == UA_MESSAGESECURITYMODE_SIGNANDENCRYPT &&
         !UA_String_equal(&endpoint->securityPolicyUri, &UA_SECURITY_POLICY_NONE_URI) &&
         verify_server(NULL, &endpoint->serverCertificate) == UA_STATUSCODE_GOOD;
}

/* Anybody can answer the question for a server's endpoints, and open62541 would encrypt to whatever key the answer
 * names. An endpoint in its configuration is the only one that it uses, also when it connects again. */
static void pin_trusted_endpoint(UA_ClientConfig* config, const struct options* options) {
  trusted_certificate = certificate_in(options->trust);
  if (X509_cmp_timeframe(NULL, X509_get0_notBefore(trusted_certificate), X509_get0_notAfter(trusted_certificate)) != 0)
    quit(LOST_SERVER, "cannot connect to %s: %s has expired, or is not valid yet", options->server, options->trust);
  config->certificateVerification.verifyCertificate = verify_server;
  UA_ClientConfig plain = {.logging = UA_Log_Stdout_new(UA_LOGLEVEL_ERROR), .timeout = ANSWER_WITHIN_MS};
  UA_Client* asker = UA_ClientConfig_setDefault(&plain) == UA_STATUSCODE_GOOD ? UA_Client_newWithConfig(&plain) : NULL;
  UA_EndpointDescription *offered = NULL, *best = NULL;
  size_t count = 0;
  const UA_StatusCode status =
      asker ? UA_Client_getEndpoints(asker, options->server, &count, &offered) : UA_STATUSCODE_BADOUTOFMEMORY;
  if (status != UA_STATUSCODE_GOOD)
    quit(LOST_SERVER, "cannot connect to %s: %s", options->server, UA_StatusCode_name(status));
  for (UA_EndpointDescription* one = offered; one < offered + count; ++one) {
    if (is_usable(one, config, options->user ? UA_USERTOKENTYPE_USERNAME : UA_USERTOKENTYPE_ANONYMOUS) &&
        (!best || one->securityLevel >= best->securityLevel))
      best = one;
  }
  if (!best) {
    quit(LOST_SERVER, "cannot connect to %s: it offers no encrypted session %s, with the certificate of --trust",
         options->server, options->user ? "for a user" : "without a user");
  }
  /* A PLC often calls itself by a name that only it can look up. */
  UA_EndpointDescription chosen = *best;
  chosen.endpointUrl = UA_STRING((char*)options->server);
  if (UA_EndpointDescription_copy(&chosen, &config->endpoint) != UA_STATUSCODE_GOOD) quit(LOST_SERVER, "out of memory");
  UA_Array_delete(offered, count, &UA_TYPES[UA_TYPES_ENDPOINTDESCRIPTION]);
  UA_Client_delete(asker);
}

static UA_Client* connect_to_server(const struct options* options) {
  UA_ClientConfig config = {.logging = UA_Log_Stdout_new(UA_LOGLEVEL_ERROR)};
  UA_StatusCode status;
  if (options->certificate) {
    status = UA_ClientConfig_setDefaultEncryption(&config, contents_of(options->certificate), contents_of(options->key),
                                                  NULL, 0, NULL, 0);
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
  config.requestedSessionTimeout = SESSION_MS;
  if (options->certificate) pin_trusted_endpoint(&config, options);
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

/* Returns whether it has changed. Only a count that goes on is another copy's work: a PLC that restarts takes it back.
 */
static int read_counter(struct plc* plc, const struct options* options) {
  const UA_WriteValue* own = &plc->writes[options->values + 1];
  UA_Variant value;
  const UA_StatusCode status = UA_Client_readValueAttribute(plc->client, own->nodeId, &value);
  if (status != UA_STATUSCODE_GOOD) quit(LOST_SERVER, "has lost %s: %s", options->server, UA_StatusCode_name(status));
  if (!UA_Variant_hasScalarType(&value, own->value.value.type)) quit(LOST_SERVER, "the counter has another type now");
  const uint64_t mask = UINT64_MAX >> (64 - 8 * bytes_of(&value)), before = plc->counter;
  plc->counter = 0;
  memcpy(&plc->counter, value.data, bytes_of(&value));
  UA_Variant_clear(&value);
  const uint64_t steps = (plc->counter - before) & mask;
  plc->is_spare |= steps != 0 && steps <= mask / 2 && plc->counter != 0;
  plc->counter_read_us = hm_now_us();
  return steps != 0;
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

/* Writes so many variables in one request. Returns what the server has refused, or NULL. */
static const char* write_variables(struct plc* plc, const struct options* options, size_t first, size_t count) {
  static char refusal[512];
  const UA_WriteRequest request = {.nodesToWrite = plc->writes + first, .nodesToWriteSize = count};
  UA_WriteResponse response = UA_Client_Service_write(plc->client, request);
  if (response.responseHeader.serviceResult != UA_STATUSCODE_GOOD)
    quit(LOST_SERVER, "has lost %s: %s", options->server, UA_StatusCode_name(response.responseHeader.serviceResult));
  refusal[0] = '\0';
  for (size_t index = 0; index < count && !refusal[0]; ++index) {
    const UA_StatusCode status =
        index < response.resultsSize ? response.results[index] : UA_STATUSCODE_BADUNKNOWNRESPONSE;
    if (status != UA_STATUSCODE_GOOD)
      snprintf(refusal, sizeof refusal, "cannot write %s: %s", options->variables[first + index],
               UA_StatusCode_name(status));
  }
  UA_WriteResponse_clear(&response);
  return refusal[0] ? refusal : NULL;
}

/* Writes the values and the cause. Returns what the server has refused, or NULL. */
static const char* write_verdict(struct plc* plc, const struct options* options, uint64_t cause, const void* result,
                                 size_t length) {
  const UA_Variant* variable = &plc->writes[options->values].value.value;
  fill_values(plc, options->values, result, length);
  memcpy(variable->data, &cause, bytes_of(variable));
  return write_variables(plc, options, 0, options->values + 1);
}

static void require_written(const char* refusal) {
  if (refusal) quit(LOST_SERVER, "%s", refusal);
}

/* The PLC acts on this. A server may take a request's items in any order, and refuse only some of them. So the counter
 * has a request of its own, which follows only a verdict that the server has taken whole. */
static void move_counter(struct plc* plc, const struct options* options) {
  const UA_Variant* variable = &plc->writes[options->values + 1].value.value;
  ++plc->counter;
  memcpy(variable->data, &plc->counter, bytes_of(variable));
  require_written(write_variables(plc, options, options->values + 1, 1));
}

static void tell_cause(struct plc* plc, const struct options* options, enum hm_cause cause) {
  require_written(write_verdict(plc, options, cause, NULL, 0));
  move_counter(plc, options);
  plc->holds_result = 0;
}

static int64_t late_from(const struct hm_turn* result) {
  return result->finish_by_us + MIN(result->period_us, LONGEST_WRITING_US);
}

/* Returns why the PLC must not act on what it holds now, or HM_OK. */
static enum hm_cause write_result(struct plc* plc, const struct options* options, const struct hm_turn* result) {
  const size_t values = options->values, length = result->input_length;
  const int takes_the_rest = values == 0 || is_byte_string(&plc->writes[values - 1].value.value);
  if (takes_the_rest ? length < plc->result_bytes : length != plc->result_bytes) {
    char words[100];
    snprintf(words, sizeof words, "a result has %zu bytes, but the values take %zu", length, plc->result_bytes);
    complain(words);
    return HM_FAILED;
  }
  const char* refusal = write_verdict(plc, options, HM_OK, result->input, length);
  if (refusal) {
    complain(refusal);
    return HM_FAILED;
  }
  if (hm_now_us() <= late_from(result)) return HM_OK;
  complain("the server has held a result up past its deadline");
  return HM_LATE;
}

static void sleep_until(int64_t at_us) {
  for (int64_t left_us; (left_us = at_us - hm_now_us()) > 0;) usleep((useconds_t)left_us);
}

/* The PLC may be about to read the last verdict. Only a cause may follow a cause at once, since both have the same
 * values. */
static void await_plc(struct plc* plc, enum hm_cause next) {
  if (plc->holds_result || next == HM_OK) sleep_until(plc->held_until_us);
  plc->held_until_us = hm_now_us() + MIN(plc->period_us / 2, LONGEST_SPACING_US);
}

/* Silence, and a cause that comes long after its period, may only mean that another host has the chain. */
static void write_unless_spare(struct plc* plc, const struct options* options, enum hm_cause cause, uint32_t periods) {
  await_plc(plc, cause);
  if (read_counter(plc, options) || plc->is_spare) return;
  plc->counter += periods - 1;
  tell_cause(plc, options, cause);
}

/* The copy that had the chain before may have got its last word only just now. That takes it three requests, and has
 * ended when the period before this one is late. */
static void take_counter(struct plc* plc, const struct options* options, const struct hm_turn* result) {
  const int64_t began_us = hm_now_us(), other_done_us = late_from(result) - result->period_us;
  read_counter(plc, options);
  if (plc->is_spare && began_us < other_done_us) {
    sleep_until(MIN(hm_now_us() + 4 * (hm_now_us() - began_us) + TAKEOVER_MARGIN_US, other_done_us));
    read_counter(plc, options);
  }
  plc->is_spare = 0;
}

static void write_word(struct plc* plc, const struct options* options, const struct hm_turn* result) {
  plc->period_us = result->period_us;
  if (result->skipped > 0) write_unless_spare(plc, options, HM_LATE, result->skipped);
  if (result->cause != HM_OK && hm_now_us() > result->finish_by_us + result->period_us)
    return write_unless_spare(plc, options, result->cause, 1);
  await_plc(plc, result->cause);
  take_counter(plc, options, result);
  const enum hm_cause cause = result->cause == HM_OK ? write_result(plc, options, result) : result->cause;
  if (cause != HM_OK) return tell_cause(plc, options, cause);
  move_counter(plc, options);
  plc->holds_result = 1;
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
  struct hm_turn result;
  int64_t patience_us = LEAST_SILENCE_MS * 1000, silent_at_us = hm_now_us() + WATCH_AT_FIRST_MS * 1000;
  while (!is_stopping) {
    if (hm_next(&sink, &result, LEAST_SILENCE_MS / 2)) {
      write_word(&plc, &options, &result);
      patience_us = MAX(SILENT_AFTER_PERIODS * result.period_us, LEAST_SILENCE_MS * 1000);
      /* The next result may reach another host, as late as its deadline. */
      silent_at_us = MAX(hm_now_us(), result.finish_by_us) + patience_us;
    } else if (hm_now_us() >= silent_at_us) {
      /* A sink hears nothing while its own agent is down, or its chain has ended. But a spare's agent is silent too. */
      if (sink.problem[0]) complain(sink.problem);
      if (sink.problem[0] || plc.period_us > 0)
        write_unless_spare(&plc, &options, HM_LOST, 1);
      else
        read_counter(&plc, &options);
      silent_at_us = hm_now_us() + patience_us;
    }
    /* Only a request keeps the session open through a long period. */
    if (hm_now_us() > plc.counter_read_us + SESSION_MS * 1000 / 3) read_counter(&plc, &options);
    /* This renews the session's keys when they are due. */
    UA_Client_run_iterate(plc.client, 0);
  }
  if (plc.period_us > 0) write_unless_spare(&plc, &options, HM_ABSENT, 1);
  UA_Client_delete(plc.client);
}
