/* open62541's own server on 127.0.0.1:4840, with a few variables. It prints "NAME HEX" for each write.
 *
 *   fake_plc [CERTIFICATE KEY CLIENT-CERTIFICATE]
 *
 * With those files it takes only encrypted sessions of that client, as the user "line" with the password "secret".
 *
 * Small takes only 0 to 9, and LockedCause nothing. With $HIDES_CERTIFICATE the server leaves its certificate out of
 * its first encrypted answer. With $PRINTS_REQUESTS a line "request" follows each request's writes. With $SCAN_US it
 * answers only that often. SIGUSR1 clears Counter. With $PRINTS_TIMES, "NAME@ MICROSECONDS" comes before each write.
 * With $KEEPS_ADDRESS it names no address of its own, so that a client keeps to a relay.
 * With $REST_US a write of Rest takes so long. */
#include <open62541/plugin/accesscontrol_default.h>
#include <open62541/plugin/log_stdout.h>
#include <open62541/server.h>
#include <open62541/server_config_default.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static int has_written;
static volatile sig_atomic_t clears_counter;

static void clear_counter(int signal_number) { clears_counter = signal_number; }

static UA_ByteString contents_of(const char* path) {
  UA_ByteString bytes;
  UA_ByteString_allocBuffer(&bytes, 1 << 16);
  bytes.length = fread(bytes.data, 1, bytes.length, fopen(path, "rb"));
  return bytes;
}

static void print_write(UA_Server* server, const UA_NodeId* session, void* session_context, const UA_NodeId* node,
                        void* name, const UA_NumericRange* range, const UA_DataValue* data) {
  const UA_Variant* value = &data->value;
  UA_ByteString bytes = {value->type->memSize * (UA_Variant_isScalar(value) ? 1 : value->arrayLength), value->data};
  if (value->type == &UA_TYPES[UA_TYPES_BYTESTRING]) bytes = *(UA_ByteString*)value->data;
  if (getenv("PRINTS_TIMES")) printf("%s@ %016llx\n", (char*)name, (long long)UA_DateTime_nowMonotonic() / 10);
  printf("%s ", (char*)name);
  for (size_t index = 0; index < bytes.length; ++index) printf("%02x", bytes.data[index]);
  puts("");
  has_written = 1;
  if (getenv("REST_US") && strcmp(name, "Rest") == 0) usleep(atoi(getenv("REST_US")));
}

static UA_StatusCode read_small(UA_Server* server, const UA_NodeId* session, void* session_context,
                                const UA_NodeId* node, void* name, UA_Boolean with_time, const UA_NumericRange* range,
                                UA_DataValue* data) {
  data->hasValue = true;
  return UA_Variant_setScalarCopy(&data->value, &(UA_Byte){0}, &UA_TYPES[UA_TYPES_BYTE]);
}

static UA_StatusCode write_small(UA_Server* server, const UA_NodeId* session, void* session_context,
                                 const UA_NodeId* node, void* name, const UA_NumericRange* range,
                                 const UA_DataValue* data) {
  if (*(UA_Byte*)data->value.data > 9) return UA_STATUSCODE_BADOUTOFRANGE;
  print_write(server, session, session_context, node, name, range, data);
  return UA_STATUSCODE_GOOD;
}

static UA_SecurityPolicy *hiding, honest;

static UA_StatusCode hide_certificate(const UA_SecurityPolicy* policy, const UA_ByteString* remote, void** context) {
  hiding->channelModule.newContext = honest.channelModule.newContext;
  const UA_StatusCode status = honest.channelModule.newContext(policy, remote, context);
  hiding->localCertificate.length = 0;
  return status;
}

static UA_StatusCode show_certificate(void* context, UA_ByteString* data) {
  hiding->localCertificate = honest.localCertificate;
  return honest.asymmetricModule.cryptoModule.encryptionAlgorithm.encrypt(context, data);
}

/* A client takes the last endpoint of the highest level. */
static void hide_certificate_once(UA_ServerConfig* config) {
  hiding = &config->securityPolicies[config->securityPoliciesSize - 1];
  honest = *hiding;
  hiding->channelModule.newContext = hide_certificate;
  hiding->asymmetricModule.cryptoModule.encryptionAlgorithm.encrypt = show_certificate;
  for (UA_EndpointDescription* one = config->endpoints; one < config->endpoints + config->endpointsSize; ++one)
    one->securityLevel = UA_String_equal(&one->securityPolicyUri, &hiding->policyUri) ? 200 : 0;
}

static void add(UA_Server* server, char* name, int type, size_t array_length, UA_Byte access) {
  static const uint64_t zeros[8];
  UA_VariableAttributes attributes = UA_VariableAttributes_default;
  attributes.accessLevel = UA_ACCESSLEVELMASK_READ | access;
  attributes.dataType = UA_TYPES[type].typeId;
  array_length > 0 ? UA_Variant_setArrayCopy(&attributes.value, zeros, array_length, &UA_TYPES[type])
                   : UA_Variant_setScalarCopy(&attributes.value, zeros, &UA_TYPES[type]);
  UA_Server_addVariableNode(server, UA_NODEID_STRING(1, name), UA_NODEID_NUMERIC(0, UA_NS0ID_OBJECTSFOLDER),
                            UA_NODEID_NUMERIC(0, UA_NS0ID_ORGANIZES), UA_QUALIFIEDNAME(1, name),
                            UA_NODEID_NUMERIC(0, UA_NS0ID_BASEDATAVARIABLETYPE), attributes, name, NULL);
  UA_Server_setVariableNode_valueCallback(server, UA_NODEID_STRING(1, name), (UA_ValueCallback){NULL, print_write});
}

int main(int count, char** arguments) {
  UA_ServerConfig config = {.logging = UA_Log_Stdout_new(UA_LOGLEVEL_FATAL)};
  setvbuf(stdout, NULL, _IOLBF, 0);
  if (count == 4) {
    const UA_ByteString own = contents_of(arguments[1]), key = contents_of(arguments[2]);
    const UA_ByteString client = contents_of(arguments[3]);
    const UA_UsernamePasswordLogin login = {UA_STRING("line"), UA_STRING("secret")};
    UA_ServerConfig_setDefaultWithSecurityPolicies(&config, 4840, &own, &key, &client, 1, NULL, 0, NULL, 0);
    config.securityPolicyNoneDiscoveryOnly = true;
    UA_AccessControl_default(&config, false, NULL, 1, &login);
    if (getenv("HIDES_CERTIFICATE")) hide_certificate_once(&config);
  } else {
    UA_ServerConfig_setMinimal(&config, 4840, NULL);
  }
  config.serverUrls[0] = UA_STRING_ALLOC("opc.tcp://127.0.0.1:4840");
  config.tcpReuseAddr = true;
  if (getenv("MESSAGE_BYTES")) config.tcpMaxMsgSize = atoi(getenv("MESSAGE_BYTES"));
  UA_Server* server = UA_Server_newWithConfig(&config);
  add(server, "Reject", UA_TYPES_BOOLEAN, 0, UA_ACCESSLEVELMASK_WRITE);
  add(server, "Box", UA_TYPES_INT16, 4, UA_ACCESSLEVELMASK_WRITE);
  add(server, "Rest", UA_TYPES_BYTESTRING, 0, UA_ACCESSLEVELMASK_WRITE);
  add(server, "Cause", UA_TYPES_BYTE, 0, UA_ACCESSLEVELMASK_WRITE);
  add(server, "Counter", UA_TYPES_UINT32, 0, UA_ACCESSLEVELMASK_WRITE);
  add(server, "Label", UA_TYPES_STRING, 0, UA_ACCESSLEVELMASK_WRITE);
  add(server, "Locked", UA_TYPES_BOOLEAN, 0, 0);
  add(server, "LockedCause", UA_TYPES_BYTE, 0, 0);
  add(server, "Small", UA_TYPES_BYTE, 0, UA_ACCESSLEVELMASK_WRITE);
  UA_Server_setVariableNode_dataSource(server, UA_NODEID_STRING(1, "Small"), (UA_DataSource){read_small, write_small});
  if (UA_Server_run_startup(server) != UA_STATUSCODE_GOOD) return 1;
  if (getenv("KEEPS_ADDRESS")) UA_Server_getConfig(server)->applicationDescription.discoveryUrlsSize = 0;
  signal(SIGUSR1, clear_counter);
  puts("ready");
  for (;; has_written = 0) {
    UA_Server_run_iterate(server, true);
    if (clears_counter && !has_written) {
      UA_Variant zero;
      UA_Variant_setScalar(&zero, &(UA_UInt32){0}, &UA_TYPES[UA_TYPES_UINT32]);
      UA_Server_writeValue(server, UA_NODEID_STRING(1, "Counter"), zero);
      clears_counter = 0;
    }
    if (getenv("SCAN_US")) usleep(atoi(getenv("SCAN_US")));
    if (has_written && getenv("PRINTS_REQUESTS")) puts("request");
  }
}
