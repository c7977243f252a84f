/* open62541's own server on 127.0.0.1:4840, with a few variables. It prints "NAME HEX" for each write.
 *
 *   fake_plc [CERTIFICATE KEY CLIENT-CERTIFICATE]
 *
 * With those files it takes only encrypted sessions of that client, as the user "line" with the password "secret". */
#include <open62541/plugin/accesscontrol_default.h>
#include <open62541/plugin/log_stdout.h>
#include <open62541/server.h>
#include <open62541/server_config_default.h>
#include <stdio.h>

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
  printf("%s ", (char*)name);
  for (size_t index = 0; index < bytes.length; ++index) printf("%02x", bytes.data[index]);
  puts("");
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
  } else {
    UA_ServerConfig_setMinimal(&config, 4840, NULL);
  }
  config.serverUrls[0] = UA_STRING_ALLOC("opc.tcp://127.0.0.1:4840");
  config.tcpReuseAddr = true;
  UA_Server* server = UA_Server_newWithConfig(&config);
  add(server, "Reject", UA_TYPES_BOOLEAN, 0, UA_ACCESSLEVELMASK_WRITE);
  add(server, "Box", UA_TYPES_INT16, 4, UA_ACCESSLEVELMASK_WRITE);
  add(server, "Rest", UA_TYPES_BYTESTRING, 0, UA_ACCESSLEVELMASK_WRITE);
  add(server, "Cause", UA_TYPES_BYTE, 0, UA_ACCESSLEVELMASK_WRITE);
  add(server, "Counter", UA_TYPES_UINT32, 0, UA_ACCESSLEVELMASK_WRITE);
  add(server, "Label", UA_TYPES_STRING, 0, UA_ACCESSLEVELMASK_WRITE);
  add(server, "Locked", UA_TYPES_BOOLEAN, 0, 0);
  if (UA_Server_run_startup(server) != UA_STATUSCODE_GOOD) return 1;
  puts("ready");
  for (;;) UA_Server_run_iterate(server, true);
}
