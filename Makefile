# Each target installs the Debian packages that it needs, then drives CMake.
#
#   make                 build/bin/hollowmere
#   make demo            the steelworks, through a changeover and crashes
#   make demo-real       real pictures through OpenCV to a Modbus register, through a drain and crashes; single parts;
#                        batches; a line on a ring of Linux bridges, or without the bridges if you are not root
#   make devices         the source for GigE Vision and the sink for OPC UA, in build/bin
#   make test            every test; TESTS=REGEX picks some, and builds only what those need
#   make test-seeds      the seeded simulation's sets of seeds and its planted bugs, without its scripts
#   make test-sanitized  every test under ASan and UBSan, then those with threads under TSan; CI runs only the short ones
#   make lint            formatters and linters
#   make package         a .deb and a tarball in build/package
#   make clean
#
# For one sanitized build: make test BUILD=build-asan SANITIZE=address,undefined

BUILD ?= build
SANITIZE ?=
JOBS ?= $(shell scripts/jobs.sh)
TESTS ?= .
# See scripts/run_tests.py --help.
TEST_OPTIONS ?=

# With these, a clone in another folder finds its objects in the compiler cache.
export CCACHE_BASEDIR ?= $(CURDIR)
export CCACHE_NOHASHDIR ?= 1

# CMake refuses a build folder that was copied along with the sources.
FRESH = $(shell grep -qsxF 'CMAKE_HOME_DIRECTORY:INTERNAL=$(CURDIR)' $(BUILD)/CMakeCache.txt || echo --fresh)
COMPILE = cmake --build $(BUILD) --parallel $(JOBS) --target
RUN_TESTS = scripts/run_tests.py $(BUILD) --tests '$(value TESTS)'
# Debian's own Python is the one that has its OpenCV.
WITH_SDK = PATH="$(abspath $(BUILD))/bin:$$PATH" PYTHONPATH="$(CURDIR)/sdk:$(CURDIR)/tests/networks" CPATH="$(CURDIR)/sdk" /usr/bin/python3 -B

.PHONY: all configure demo demo-real devices test test-programs test-seeds test-sanitized lint package clean
.NOTPARALLEL:

all: configure
	$(COMPILE) hollowmere

configure:
	@scripts/setup.sh build
	cmake $(FRESH) -S . -B $(BUILD) -G Ninja -DSANITIZE=$(SANITIZE) --log-level=WARNING

demo: all
	$(BUILD)/bin/hollowmere demo

demo-real: all
	@scripts/setup.sh demo-real
	failed=0; for demo in 'strip/demo.py $(BUILD)/strip.png' parts/demo.py batches/demo.py tracker/demo.py pilot/demo.py; do \
	  $(WITH_SDK) examples/$$demo || failed=1; \
	done; exit $$failed

devices:
	@scripts/setup.sh devices
	mkdir -p $(BUILD)/bin
	CPATH="$(CURDIR)/sdk" $(MAKE) --always-make -C examples/devices OUT="$(abspath $(BUILD))/bin" LDFLAGS=-s

test-programs: configure
	@scripts/setup.sh test devices
	targets=$$($(RUN_TESTS) --targets) && $(COMPILE) $$targets -- -k 0

test: test-programs
	$(RUN_TESTS) --jobs $(JOBS) $(TEST_OPTIONS)

test-seeds:
	$(MAKE) test TESTS='^simulation\.(?!scripts)'

test-sanitized:
	$(MAKE) test BUILD=build-asan SANITIZE=address,undefined; asan=$$?; \
	$(MAKE) test BUILD=build-tsan SANITIZE=thread && exit $$asan

lint: configure
	@scripts/setup.sh lint
	scripts/lint.sh $(BUILD) $(JOBS)

package: all devices
	@scripts/setup.sh package
	$(COMPILE) package

clean:
	rm -rf $(BUILD)
