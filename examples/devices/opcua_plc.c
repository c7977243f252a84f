#include "opcua_plc.h"

#include <dirent.h>
#include <errno.h>
#include <linux/sockios.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <open62541/client_config_default.h>
#include <open62541/client_highlevel.h>
#include <open62541/plugin/log_stdout.h>
#include <openssl/store.h>
#include <openssl/x509.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

#if __BYTE_ORDER__ != __ORDER_LITTLE_ENDIAN__
#error "a result's numbers are little-endian, and are copied as they are"
#endif

enum { ANSWER_WITHIN_MS = 2000 };
/* For a server that takes longer than SESSION_MS to open a session. */
enum { LONG_SESSION_MS = 10000, MOST_SESSIONS_FOR_A_READ = 3 };
/* Linux sends a lost packet again after 200 ms at the soonest. If that is lost too, a new connection is quicker than
 * its further tries. */
enum { BEFORE_REPEAT_US = 120000, AFTER_REPEAT_US = 300000, LOOK_EVERY_MS = 10 };
/* It repeats a lost request for a connection only after a second. */
enum { CONNECT_AGAIN_EVERY_MS = 100 };

void quit(int status, const char* format, ...) {
  va_list arguments;
  va_start(arguments, format);
  fputs("hollowmere-opcua-sink: ", stderr);
  vfprintf(stderr, format, arguments);
  fputc('\n', stderr);
  exit(status);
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

static int has_lost_session(UA_StatusCode status) {
  return status == UA_STATUSCODE_BADSESSIONIDINVALID || status == UA_STATUSCODE_BADSESSIONCLOSED;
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
  const int64_t began_us = hm_now_us();
  status = client ? UA_Client_connect(client, options->server) : UA_STATUSCODE_BADOUTOFMEMORY;
  if (client && status != UA_STATUSCODE_GOOD && hm_now_us() > began_us + SESSION_MS * 1000) {
    UA_Client_disconnect(client);
    UA_Client_getConfig(client)->requestedSessionTimeout = LONG_SESSION_MS;
    status = UA_Client_connect(client, options->server);
  }
  if (status != UA_STATUSCODE_GOOD)
    quit(LOST_SERVER, "cannot connect to %s: %s", options->server, UA_StatusCode_name(status));
  return client;
}

static int is_byte_string(const UA_Variant* value) {
  return UA_Variant_hasScalarType(value, &UA_TYPES[UA_TYPES_BYTESTRING]);
}

static int is_text(const UA_Variant* value) {
  return is_byte_string(value) || UA_Variant_hasScalarType(value, &UA_TYPES[UA_TYPES_STRING]);
}

static size_t bytes_of(const UA_Variant* value) {
  return is_byte_string(value) ? 0 : value->type->memSize * (UA_Variant_isScalar(value) ? 1 : value->arrayLength);
}

/* If the session or its channel has ended, open62541 opens another for the next request. */
static UA_StatusCode read_variable(const struct plc* plc, size_t index, UA_Variant* value) {
  UA_StatusCode status = UA_STATUSCODE_BADSESSIONCLOSED;
  for (int sessions = 0; sessions < MOST_SESSIONS_FOR_A_READ; ++sessions) {
    status = UA_Client_readValueAttribute(plc->client, plc->writes[index].nodeId, value);
    if (!has_lost_session(status) && status != UA_STATUSCODE_BADSECURECHANNELCLOSED) break;
  }
  return status;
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
    const UA_StatusCode status = read_variable(plc, index, value);
    if (status != UA_STATUSCODE_GOOD) quit(BAD_INPUT, "cannot read %s: %s", name, UA_StatusCode_name(status));
    const unsigned kind = value->type ? value->type->typeKind : UA_DATATYPEKIND_VARIANT;
    const int is_integer =
        kind >= UA_DATATYPEKIND_SBYTE && kind <= UA_DATATYPEKIND_UINT64 && UA_Variant_isScalar(value);
    if (index < options->first_value) {
      if (!is_integer && !is_text(value)) quit(BAD_INPUT, "%s must be an integer, a String or a ByteString", name);
    } else if (index >= options->values) {
      if (!is_integer) quit(BAD_INPUT, "%s must be an integer", name);
    } else if (kind > UA_DATATYPEKIND_DOUBLE && !(is_byte_string(value) && index + 1 == options->values)) {
      quit(BAD_INPUT, "%s must be a Boolean, a number or an array of those. Only the last may be a ByteString", name);
    } else {
      plc->result_bytes += bytes_of(value);
    }
  }
}

static void require_answer(const struct plc* plc, UA_StatusCode status) {
  if (status != UA_STATUSCODE_GOOD)
    quit(LOST_SERVER, "has lost %s: %s", plc->options->server, UA_StatusCode_name(status));
}

uint64_t read_integer(struct plc* plc, enum integer which) {
  const size_t index = plc->options->values + which;
  UA_Variant value;
  require_answer(plc, read_variable(plc, index, &value));
  if (!UA_Variant_hasScalarType(&value, plc->writes[index].value.value.type))
    quit(LOST_SERVER, "%s has another type now", plc->options->variables[index]);
  uint64_t number = 0;
  memcpy(&number, value.data, bytes_of(&value));
  UA_Variant_clear(&value);
  return number;
}

int takes_length(const struct plc* plc, size_t length) {
  const size_t values = plc->options->values;
  const int takes_the_rest =
      values == plc->options->first_value || is_byte_string(&plc->writes[values - 1].value.value);
  return takes_the_rest ? length >= plc->result_bytes : length == plc->result_bytes;
}

/* An integer takes its first bytes, so a count wraps around. */
static void fill_tag(UA_Variant* variable, const struct hm_turn* part) {
  const size_t length = part ? part->tag_length : 0;
  if (is_text(variable)) {
    const UA_ByteString tag = {length, length ? (UA_Byte*)part->tag : UA_EMPTY_ARRAY_SENTINEL};
    UA_ByteString_clear(variable->data);
    if (UA_ByteString_copy(&tag, variable->data) != UA_STATUSCODE_GOOD) quit(LOST_SERVER, "out of memory");
    return;
  }
  for (size_t byte = 0; byte < bytes_of(variable); ++byte)
    ((char*)variable->data)[byte] = byte < length ? part->tag[byte] : 0;
}

static void fill_values(struct plc* plc, size_t values, const UA_Byte* result, size_t length) {
  for (size_t index = plc->options->first_value, at = 0; index < values; ++index) {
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

static int is_tcp(int file) {
  int protocol = 0;
  return getsockopt(file, SOL_SOCKET, SO_PROTOCOL, &protocol, &(socklen_t){sizeof protocol}) == 0 &&
         protocol == IPPROTO_TCP;
}

/* open62541 does not give its socket out, but this program opens no other for TCP. Returns -1 if there is none. */
static int server_socket(void) {
  static int found = -1;
  if (is_tcp(found)) return found;
  found = -1;
  DIR* files = opendir("/proc/self/fd");
  for (const struct dirent* entry; files && found < 0 && (entry = readdir(files));) {
    const int file = atoi(entry->d_name);
    if (file > STDERR_FILENO && is_tcp(file)) found = file;
  }
  if (files) closedir(files);
  return found;
}

/* Ends the connection at once, and keeps the socket. */
static int reset(int file) {
  const struct sockaddr nowhere = {.sa_family = AF_UNSPEC};
  return connect(file, &nowhere, sizeof nowhere) == 0;
}

/* The fault that has cost a write often costs the first packet of the next connection too. */
static void connect_again_if_unanswered(UA_Client* unused, void* nothing) {
  (void)unused, (void)nothing;
  const int file = server_socket();
  struct tcp_info info;
  if (getsockopt(file, IPPROTO_TCP, TCP_INFO, &info, &(socklen_t){sizeof info}) != 0 || info.tcpi_state != TCP_SYN_SENT)
    return;
  /* Unlike getpeername, SO_PEERNAME answers before the connection stands. It needs the address's exact length. */
  struct sockaddr_storage address;
  socklen_t length = sizeof address;
  if (getsockname(file, (struct sockaddr*)&address, &length) == 0 &&
      getsockopt(file, SOL_SOCKET, SO_PEERNAME, &address, &length) == 0 && reset(file))
    (void)connect(file, (struct sockaddr*)&address, length);
}

void open_plc(struct plc* plc, const struct options* options) {
  plc->options = options;
  plc->client = connect_to_server(options);
  require_answer(
      plc, UA_Client_addRepeatedCallback(plc->client, connect_again_if_unanswered, NULL, CONNECT_AGAIN_EVERY_MS, NULL));
  look_up_variables(plc, options);
  plc->counter_mask = UINT64_MAX >> (64 - 8 * bytes_of(&plc->writes[options->values + 1].value.value));
}

struct open_write {
  const struct hm_turn* result;
  int64_t sent_us;
  int is_taken_back;
};

/* TCP would send a lost write again, when another copy of the sink may have given the PLC newer verdicts. Only the end
 * of the connection prevents that. open62541 makes a new one for the next request, and keeps its session. That takes
 * longer than a repeat, which is harmless while the result's lease lasts. */
static void take_back_if_lost(UA_Client* unused, void* data) {
  (void)unused;
  struct open_write* write = data;
  const int may_repeat = write->result && write->result->lease_us && hm_may_act(write->result);
  if (hm_now_us() < write->sent_us + (may_repeat ? AFTER_REPEAT_US : BEFORE_REPEAT_US)) return;
  if (write->is_taken_back) return;
  int unacknowledged = 0;
  if (ioctl(server_socket(), SIOCOUTQ, &unacknowledged) != 0 || unacknowledged == 0) return;
  write->is_taken_back = reset(server_socket());
}

/* A server may hang up on a message that is too long, and its reason can be lost with the connection. */
static int is_too_long(UA_StatusCode status, int is_longest_yet) {
  return status == UA_STATUSCODE_BADREQUESTTOOLARGE || status == UA_STATUSCODE_BADENCODINGLIMITSEXCEEDED ||
         status == UA_STATUSCODE_BADTCPMESSAGETOOLARGE ||
         (is_longest_yet &&
          (status == UA_STATUSCODE_BADCONNECTIONCLOSED || status == UA_STATUSCODE_BADSECURECHANNELCLOSED));
}

/* Writes so many variables in one request. */
static enum outcome write_variables(struct plc* plc, size_t first, size_t count, int is_longest_yet) {
  /* Nor may the kernel go on sending the write after this process has died. */
  const struct linger not_at_all = {.l_onoff = 1, .l_linger = 0};
  setsockopt(server_socket(), SOL_SOCKET, SO_LINGER, &not_at_all, sizeof not_at_all);
  struct open_write write = {plc->result, hm_now_us(), 0};
  UA_UInt64 timer = 0;
  require_answer(plc, UA_Client_addRepeatedCallback(plc->client, take_back_if_lost, &write, LOOK_EVERY_MS, &timer));
  const UA_WriteRequest request = {.nodesToWrite = plc->writes + first, .nodesToWriteSize = count};
  UA_WriteResponse response = UA_Client_Service_write(plc->client, request);
  UA_Client_removeCallback(plc->client, timer);
  write.is_taken_back |= has_lost_session(response.responseHeader.serviceResult);
  enum outcome outcome = write.is_taken_back ? TAKEN_BACK : WRITTEN;
  if (outcome == WRITTEN && is_too_long(response.responseHeader.serviceResult, is_longest_yet)) {
    snprintf(plc->refusal, sizeof plc->refusal, "a result is longer than the messages that the server takes");
    outcome = REFUSED;
    UA_Client_disconnectSecureChannel(plc->client);
    require_answer(plc, UA_Client_connect(plc->client, plc->options->server));
  }
  if (outcome == WRITTEN) require_answer(plc, response.responseHeader.serviceResult);
  for (size_t index = 0; index < count && outcome == WRITTEN; ++index) {
    const UA_StatusCode status =
        index < response.resultsSize ? response.results[index] : UA_STATUSCODE_BADUNKNOWNRESPONSE;
    if (status == UA_STATUSCODE_GOOD) continue;
    snprintf(plc->refusal, sizeof plc->refusal, "cannot write %s: %s", plc->options->variables[first + index],
             UA_StatusCode_name(status));
    outcome = REFUSED;
  }
  UA_WriteResponse_clear(&response);
  return outcome;
}

enum outcome write_verdict(struct plc* plc, uint64_t cause, const struct hm_turn* part, const void* result,
                           size_t length) {
  const size_t values = plc->options->values;
  const UA_Variant* variable = &plc->writes[values].value.value;
  if (plc->options->first_value > 0) fill_tag(&plc->writes[0].value.value, part);
  fill_values(plc, values, result, length);
  memcpy(variable->data, &cause, bytes_of(variable));
  const enum outcome outcome = write_variables(plc, 0, values + 1, length > plc->longest_written);
  if (outcome == WRITTEN && length > plc->longest_written) plc->longest_written = length;
  return outcome;
}

int holds_last_verdict(struct plc* plc) {
  const size_t count = plc->options->values + 1;
  UA_ReadValueId wanted[MOST_VALUES + 1];
  for (size_t index = 0; index < count; ++index)
    wanted[index] = (UA_ReadValueId){.nodeId = plc->writes[index].nodeId, .attributeId = UA_ATTRIBUTEID_VALUE};
  const UA_ReadRequest request = {.nodesToRead = wanted, .nodesToReadSize = count};
  UA_ReadResponse response = UA_Client_Service_read(plc->client, request);
  int is_same = response.resultsSize == count;
  for (size_t index = 0; is_same && index < count; ++index)
    is_same = UA_order(&response.results[index].value, &plc->writes[index].value.value, &UA_TYPES[UA_TYPES_VARIANT]) ==
              UA_ORDER_EQ;
  UA_ReadResponse_clear(&response);
  return is_same;
}

enum outcome write_counter(struct plc* plc, uint64_t count) {
  const UA_Variant* variable = &plc->writes[plc->options->values + 1].value.value;
  memcpy(variable->data, &count, bytes_of(variable));
  return write_variables(plc, plc->options->values + 1, 1, 0);
}
