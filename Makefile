# Entry points for Debian 12. Each target installs the packages that it needs.

# One job per core, as long as each has 2 GiB of memory. Override with `make JOBS=N`.
JOBS := $(shell awk -v cores="$$(nproc)" '/^MemAvailable:/ { jobs = int($$2 / 2097152); \
          print (jobs < 1 ? 1 : jobs < cores ? jobs : cores) }' /proc/meminfo)
CTEST := ctest --parallel $(JOBS) --output-on-failure --timeout 900
# The black-box tests mostly wait for timers. With 16 workers, the longest test sets the duration.
PYTEST := /usr/bin/python3 -m pytest --numprocesses $$((2 * $(JOBS))) --maxprocesses 16
SANITIZED_BLACKBOX_TESTS := $(patsubst %,tests/blackbox/%.py,authority/test_authority \
  cli/test_online_commands cli/test_valves daemon/test_daemon daemon/test_local_socket \
  daemon/test_serial_radio harness/test_medium station/test_station_data \
  station/test_station_http station/test_station_mqtt)
FUZZ_SECONDS := 300
FOR_EACH_FUZZ_TARGET := targets=$$(build/fuzz/bin/fieldmesh_fuzz) && echo "$$targets" | \
                        xargs -P $(JOBS) -I TARGET

# `build` and `build-tests` configure the same directory, so only `test` runs targets in parallel.
ifndef PARALLEL_TARGETS
.NOTPARALLEL:
endif
.PHONY: build demo test lint test-sanitize test-heavy test-blackbox test-model firmware format clean \
        bench package fuzz test-fuzz build-fuzzer build-tests build-sanitize build-packages \
        test-packages test-blackbox-sanitize build-profiled build-firmware

build: build-packages
	cmake --preset release -DFIELDMESH_BUILD_TESTS=OFF
	cmake --build build/release --parallel $(JOBS)

# Simulates a fifth faster but compiles everything twice, so it pays only for long benchmark sets.
# See journal/simulator.md.
build-profiled: build-packages
	rm -rf build/profiled
	cmake --preset instrumented
	cmake --build build/profiled --parallel $(JOBS) --target fieldmesh-harness
	build/profiled/bin/fieldmesh-harness sim scenarios/standin_1000.toml
	cmake --preset profiled
	cmake --build build/profiled --parallel $(JOBS) --target fieldmesh fieldmeshd

demo: build
	build/release/bin/fieldmesh demo

# Takes hours. Select cases and seeds with `make bench BENCH="relay_killed --seeds 1-3"`.
bench: build
	@tools/install_packages.sh tools/packages/bench.txt
	/usr/bin/python3 -m bench run $(BENCH); status=$$?; \
	  /usr/bin/python3 -m bench summarize && exit $$status

package: build
	rm -rf build/package
	cpack --config build/release/CPackConfig.cmake -B build/package

# A second target uses the cores that the last jobs of the first leave idle. The black-box tests
# depend on the timing of real processes, so nothing runs beside them.
test:
	$(MAKE) --jobs=2 --output-sync=line --no-print-directory PARALLEL_TARGETS=1 JOBS=$(JOBS) \
	  test-sanitize test-heavy test-fuzz lint test-model firmware
	$(MAKE) --no-print-directory test-blackbox test-blackbox-sanitize

test-sanitize: build-sanitize
	$(CTEST) --test-dir build/sanitize --label-exclude heavy --no-tests=error

# Simulations that are too slow under the sanitizers.
test-heavy: build-tests
	$(CTEST) --test-dir build/release --label-regex heavy

test-blackbox: build-tests build-firmware
	FIELDMESH_BIN_DIR="$(CURDIR)/build/release/bin" $(PYTEST) tests/blackbox

# No unit test reaches the command lines, the daemon's event loop or the station's servers.
# Status 99 distinguishes a sanitizer report from the status 1 that some tests expect.
test-blackbox-sanitize: build-sanitize build-firmware
	ASAN_OPTIONS=exitcode=99 UBSAN_OPTIONS=exitcode=99 \
	  FIELDMESH_BIN_DIR="$(CURDIR)/build/sanitize/bin" $(PYTEST) $(SANITIZED_BLACKBOX_TESTS)

test-fuzz: build-fuzzer
	rm -rf build/fuzz/smoke
	$(FOR_EACH_FUZZ_TARGET) tools/fuzz.sh build/fuzz/smoke TARGET -seed=1 -runs=1000

# Runs each target for FUZZ_SECONDS, continuing from the corpus of earlier runs.
fuzz: build-fuzzer
	$(FOR_EACH_FUZZ_TARGET) tools/fuzz.sh build/fuzz/corpus TARGET -max_total_time=$(FUZZ_SECONDS)

test-model: test-packages
	spec/check.sh

# These tests run in virtual time. The image's tests with real daemons are black-box tests.
firmware: build-firmware
	/usr/bin/python3 tools/firmware/report_size.py build/firmware/bin/controller.elf
	/usr/bin/python3 tools/firmware/report_size.py build/firmware/bin/coprocessor.elf
	/usr/bin/python3 -m pytest --capture=no --quiet tests/firmware

lint: test-packages
	cmake --preset lint
	tools/lint.sh $(JOBS)

format: test-packages
	git ls-files -z --cached --others --exclude-standard '*.h' '*.cpp' | xargs -0 clang-format -i

clean:
	rm -rf build

build-sanitize: test-packages
	cmake --preset sanitize
	cmake --build build/sanitize --parallel $(JOBS)

build-tests: test-packages
	cmake --preset release -DFIELDMESH_BUILD_TESTS=ON
	cmake --build build/release --parallel $(JOBS)

build-firmware: test-packages
	cmake -S tools/firmware -B build/firmware -G Ninja --toolchain cortex-m4.cmake
	cmake --build build/firmware --parallel $(JOBS)

build-fuzzer: test-packages
	cmake --preset fuzz
	cmake --build build/fuzz --parallel $(JOBS) --target fieldmesh_fuzz

build-packages:
	@tools/install_packages.sh tools/packages/build.txt

test-packages:
	@tools/install_packages.sh tools/packages/build.txt tools/packages/test.txt \
	  tools/packages/bench.txt
