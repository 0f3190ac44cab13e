TOOLS := $(CURDIR)/.tools
VERSION ?= $(shell git describe --tags --match 'v*' --always --dirty 2>/dev/null || echo dev)
LDFLAGS := -X github.com/ovgate/ovgate/internal/version.override=$(VERSION)

.PHONY: build dist demo bench test fuzz lint lint-scripts generate

build:
	CGO_ENABLED=0 go build -trimpath -ldflags '$(LDFLAGS)' -o bin/ ./cmd/...

# The Linux files have all three programs, and those of CLIENT_PLATFORMS only ovgate.
DIST ?= dist
ARCH ?= $(shell go env GOHOSTARCH)
CLIENT_PLATFORMS ?= darwin/arm64 darwin/amd64 windows/amd64
dist: $(TOOLS)/nfpm
	VERSION='$(VERSION)' LDFLAGS='$(LDFLAGS)' DIST='$(DIST)' ARCH='$(ARCH)' CLIENT_PLATFORMS='$(CLIENT_PLATFORMS)' NFPM='$(TOOLS)/nfpm' deploy/package/build.sh

demo: build
	bin/ovgate-sim demo

# BENCH_BIN=DIR measures other binaries, BENCH_REPORT=FILE writes JSON, and BENCH_FLAGS=--help lists the options.
bench: $(if $(BENCH_BIN),,build)
	CGO_ENABLED=0 go build -o $(TOOLS)/bench ./bench
	$(TOOLS)/bench --bin "$${BENCH_BIN:-bin}" --report "$${BENCH_REPORT:-}" $(BENCH_FLAGS)

# The packages in test/ start clusters and check real deadlines, so each one gets about 16 cores.
# test/promises and test/published saturate the cores together, and test/knownbugs divides all cores among its scripts, so these run alone.
# So do test/inplace, whose gateways refuse sessions on saturated cores, and internal/gateway/tcp, whose Linux guests have real timers.
CORE_COUNT = $(shell nproc)
test: lint
	go test -race -timeout 30m -p 1 ./internal/gateway/tcp ./test/inplace ./test/promises ./test/published
	go test -race -timeout 30m -p $$(( $(CORE_COUNT) / 8 + 1 )) $$(go list ./... | grep -Ev '/ovgate/(test/|internal/gateway/tcp$$)')
	go test -race -timeout 60m -p $$(( ($(CORE_COUNT) + 15) / 16 )) $$(go list ./test/... | grep -Ev '/(inplace|knownbugs|promises|published)$$')
	go test -timeout 60m ./test/knownbugs

# Runs each fuzz target for FUZZ_TIME. By default, Go minimizes every new input for up to a minute and executes nothing else meanwhile.
FUZZ_TIME ?= 15s
fuzz:
	grep -ro --include='*_test.go' '^func Fuzz[A-Za-z]*' client internal | sed 's|/[^/]*:func | |' | while read -r package target; do \
		go test "./$$package" -run '^$$' -fuzz "^$$target\$$" -fuzztime $(FUZZ_TIME) -fuzzminimizetime 100x $(FUZZ_FLAGS) || exit; \
	done

lint: $(TOOLS)/golangci-lint
	go build ./...
	go vet ./...
	$(TOOLS)/golangci-lint run ./...

# The scripts of the open bugs share their helpers through `import *`.
lint-scripts:
	flake8 --select=E9,F --extend-ignore=F403,F405 test/knownbugs/testdata
	shellcheck --shell=bash --severity=warning --external-sources --source-path=SCRIPTDIR test/knownbugs/testdata/*/*-*.sh

generate: $(TOOLS)/buf
	cd api && PATH="$(TOOLS):$$PATH" buf generate

$(TOOLS)/golangci-lint:
	GOBIN=$(TOOLS) go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v2.15.0

$(TOOLS)/nfpm:
	GOBIN=$(TOOLS) go install github.com/goreleaser/nfpm/v2/cmd/nfpm@v2.45.2

$(TOOLS)/buf:
	GOBIN=$(TOOLS) go install google.golang.org/protobuf/cmd/protoc-gen-go@v1.36.12
	GOBIN=$(TOOLS) go install connectrpc.com/connect/cmd/protoc-gen-connect-go@v1.21.1
	GOBIN=$(TOOLS) go install github.com/bufbuild/buf/cmd/buf@v1.75.0
