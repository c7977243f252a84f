# Each target installs the Debian packages that it needs, then drives CMake.
#
#   make            build/bin/hollowmere
#   make demo       the steelworks, through a changeover and crashes
#   make demo-real  real pictures through OpenCV to a Modbus register, through a drain and crashes; then batches
#   make test       every test; TESTS=REGEX picks some
#   make lint       formatters and linters
#   make package    a .deb and a tarball in build/package
#   make clean
#
# For a sanitized build: make test BUILD=build-asan SANITIZE=address,undefined

BUILD ?= build
SANITIZE ?=
JOBS ?= $(shell scripts/jobs.sh)
TESTS ?= .

# CMake refuses a build folder that was copied along with the sources.
FRESH = $(shell grep -qsxF 'CMAKE_HOME_DIRECTORY:INTERNAL=$(CURDIR)' $(BUILD)/CMakeCache.txt || echo --fresh)
COMPILE = cmake --build $(BUILD) --parallel $(JOBS) --target
# Debian's own Python is the one that has its OpenCV.
WITH_SDK = PATH="$(abspath $(BUILD))/bin:$$PATH" PYTHONPATH="$(CURDIR)/sdk" CPATH="$(CURDIR)/sdk" /usr/bin/python3 -B

.PHONY: all configure demo demo-real test test-programs lint package clean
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
	$(WITH_SDK) examples/strip/demo.py $(BUILD)/strip.png; strip=$$?; $(WITH_SDK) examples/batches/demo.py && exit $$strip

test-programs: configure
	@scripts/setup.sh test
	$(COMPILE) tests

test: test-programs
	scripts/run-tests.sh $(BUILD) --parallel $(JOBS) --tests-regex '$(TESTS)'

lint: configure
	@scripts/setup.sh lint
	scripts/lint.sh $(BUILD) $(JOBS)

package: all
	@scripts/setup.sh package
	$(COMPILE) package

clean:
	rm -rf $(BUILD)
