# Builds the two programs into OUT. docs/devices.md is the guide. hollowmere.h must be where the compiler looks.

OUT ?= .
CFLAGS ?= -O2 -Wall -Wextra

.PHONY: all
all: $(OUT)/hollowmere-gige-source $(OUT)/hollowmere-opcua-sink

$(OUT)/hollowmere-gige-source: gige_source.c gige_times.c gige_times.h
	$(CC) $(CFLAGS) $(LDFLAGS) -o $@ $(filter %.c,$^) $$(pkg-config --cflags --libs aravis-0.8)

# The sink compares certificates with OpenSSL, and a static open62541 needs it too.
$(OUT)/hollowmere-opcua-sink: opcua_sink.c opcua_plc.c opcua_plc.h
	$(CC) $(CFLAGS) $(LDFLAGS) -o $@ $(filter %.c,$^) $$(pkg-config --cflags --libs open62541) -Wl,--as-needed -lssl -lcrypto -lm
