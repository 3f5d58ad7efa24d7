VERSION ?= $(shell git describe --tags --match 'v*' --dirty 2>/dev/null || echo v0.3.0-dev)
CPU_COUNT := $(shell nproc 2>/dev/null || getconf _NPROCESSORS_ONLN)
# A multi-process test runs about ten processes under the race detector.
TEST_PARALLELISM := $(shell echo $$(( ($(CPU_COUNT) + 19) / 12 )))
# A package of such tests uses one to three cores on average, and more in bursts. Their time bounds assume unsaturated cores.
PACKAGE_PARALLELISM := $(shell echo $$(( ($(CPU_COUNT) + 24) / 16 )))
# The other targets of the cluster tests have one package each at a time, so eight cores run four packages.
CLUSTER_TARGET_PARALLELISM := $(shell echo $$(( $(CPU_COUNT) < 8 ? 1 : $(PACKAGE_PARALLELISM) + 1 )))
# On two cores, these tests take over an hour with the race detector.
CLUSTER_RACE_FLAG := $(shell [ $(CPU_COUNT) -lt 4 ] || echo -race)
# These start first, so that none of them runs alone at the end.
SLOW_PACKAGES := $(addprefix ./test/,chaos repair storage upgrade e2e access)
# These write large files to one disk, so they run one at a time.
DISK_BOUND_PACKAGES := $(addprefix ./test/,independent httpapi sync)
# Each seed runs on one thread, so the race detector would only add time and memory.
SIMULATIONS := ./internal/raft/simulation ./test/repairsim ./internal/metadata/split/simulation
# So does each seed, or each point of a sweep, of these tests of ./test/syncsim. Its other tests keep the race detector for the goroutines of jobs.
SEEDED_SYNC_TESTS := ^TestRandom|Mirror|AtAnyMoment
# These run on one thread with the race detector, so they run again without it.
THREADED_PACKAGES := ./internal/gateway/fanout ./internal/cluster/control/... ./internal/metadata/shard

list_packages = $(filter-out $(shell go list -tags faults $(2)),$(shell go list -tags faults $(1)))

.PHONY: build test test-units test-simulations test-sync-seeds test-clusters test-sync-scenarios test-disk-bound-clusters test-other-clusters test-browser test-open-bugs test-regressions lint cross-compile dist generate clean

build:
	go build -trimpath -ldflags '-X main.version=$(VERSION)' -o bin/ ./cmd/...

# The first targets use every core, so the tests with time bounds start after them. CI adds targets to each phase.
test:
	$(MAKE) --jobs $(TEST_PARALLELISM) test-units test-simulations $(EXTRA_UNIT_TARGETS)
	$(MAKE) --jobs $(CLUSTER_TARGET_PARALLELISM) test-clusters $(EXTRA_CLUSTER_TARGETS)

test-units:
	@go test -race -tags faults -timeout 60m $(call list_packages,./...,./test/... $(SIMULATIONS))

test-simulations: test-sync-seeds
	go test -tags faults -timeout 60m $(SIMULATIONS) $(THREADED_PACKAGES)

test-sync-seeds:
	go test -tags faults -timeout 60m -run '$(SEEDED_SYNC_TESTS)' ./test/syncsim

CLUSTER_TEST_COMMAND = go test $(CLUSTER_RACE_FLAG) -tags faults -timeout 60m -count 1 -parallel $(TEST_PARALLELISM)

test-clusters: test-disk-bound-clusters test-other-clusters test-sync-scenarios

test-sync-scenarios:
	@$(CLUSTER_TEST_COMMAND) -skip '$(SEEDED_SYNC_TESTS)' ./test/syncsim

test-disk-bound-clusters:
	@$(CLUSTER_TEST_COMMAND) -p 1 $(DISK_BOUND_PACKAGES)

test-other-clusters:
	@$(CLUSTER_TEST_COMMAND) -p $(PACKAGE_PARALLELISM) \
		$(call list_packages,$(SLOW_PACKAGES) ./test/...,$(SIMULATIONS) ./test/syncsim $(DISK_BOUND_PACKAGES))

# Requires chromium on PATH.
test-browser:
	go test -tags browser -timeout 60m -count 1 ./test/browser

# Prints the outcome of each expected failure. Requires Python 3.11.
test-open-bugs:
	test/repro/run --open --jobs $$(( ($(CPU_COUNT) + 16) / 5 )) --timeout 900

# Runs the script of every fixed bug. Requires root, and the packages in test/repro/README.md.
test-regressions:
	test/repro/run --fixed --jobs $$(( ($(CPU_COUNT) + 1) / 2 ))

# Requires golangci-lint, npm and flake8 on PATH.
lint:
	go vet ./...
	golangci-lint run --build-tags faults,browser ./...
	scripts/lint-web
	flake8 --select=E9,F --extend-ignore=F401,F403,F405,F841 test/repro/run test/repro/lib test/repro/check-* test/repro/*/[A-Z][0-9]*

cross-compile:
	GOOS=darwin GOARCH=arm64 go build -o /dev/null ./cmd/tessera
	GOOS=windows GOARCH=amd64 go build -o /dev/null ./cmd/tessera

dist:
	scripts/build-dist $(VERSION)

generate:
	scripts/generate-proto

clean:
	rm -rf bin dist
