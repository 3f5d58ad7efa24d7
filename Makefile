VERSION ?= $(shell git describe --tags --match 'v*' --dirty 2>/dev/null || echo v0.1.0)
CPU_COUNT := $(shell nproc 2>/dev/null || getconf _NPROCESSORS_ONLN)
# A multi-process test runs about ten processes under the race detector.
CLUSTER_PARALLELISM := $(shell echo $$(( ($(CPU_COUNT) + 7) / 8 )))

.PHONY: build test test-browser lint cross-compile dist generate clean

build:
	go build -trimpath -ldflags '-X main.version=$(VERSION)' -o bin/ ./cmd/...

test:
	go test -race -tags faults -timeout 60m $$(go list -tags faults ./... | grep -v /test/)
	go test -race -tags faults -timeout 60m -count 1 -p $(CLUSTER_PARALLELISM) -parallel $(CLUSTER_PARALLELISM) ./test/...

# Requires chromium on PATH.
test-browser:
	go test -tags browser -count 1 ./test/browser

lint:
	go vet ./...
	golangci-lint run --build-tags faults,browser ./...

cross-compile:
	GOOS=darwin GOARCH=arm64 go build -o /dev/null ./cmd/tessera
	GOOS=windows GOARCH=amd64 go build -o /dev/null ./cmd/tessera

dist:
	scripts/build-dist $(VERSION)

generate:
	scripts/generate-proto

clean:
	rm -rf bin dist
