TOOL := go tool -modfile=tools/go.mod
CORES = $(shell nproc 2>/dev/null || getconf _NPROCESSORS_ONLN)

.PHONY: clients client-tools build run test seeds race bench lint generate golden seal chaos audit sim sabotage bugs fuzz

build: ## Build bin/parcelwise, bin/keelhaul and bin/keelhaul-node, and for the tests under faults bin/lab and bin/testbed
	CGO_ENABLED=0 go build -trimpath -o bin/ ./examples/parcelwise ./cmd/keelhaul ./cmd/keelhaul-node ./test/lab ./test/testbed

run: build ## Start a cluster, and see a fee sent twice and charged once
	@sh examples/parcelwise/tour.sh

SUITE = go run ./test/suite $(if $(JOBS),-jobs $(JOBS))

test: ## Run the tests
	$(SUITE)

seeds: ## Run the tests on fresh seeds: make seeds COUNT=20 PACKAGES=./internal/host
	$(SUITE) -seed 0 -count $(or $(COUNT),1) $(PACKAGES)

# A few tests are about sheer volume, and would take the race detector many minutes each.
BULKY = TestNeededCopiesSpare|TestAMultitudeOfFailingTimers|TestBugBacklogsUseUpTheirMemory|TestMailThatMultiplies|TestLargeActorsTakeTurns|TestABacklogLargerThanMemory|TestLatenessOnEveryLink|TestBugLargeSlowActors|TestBugRunawayMailFillsDisks|TestManyLargeActorsPass|TestBugSnapshotFillsADisk|TestBugLogForADeadNodeFillsTheDisks|TestBugRebuildWaitsAtAFullDisk|TestLostAndKeptTurnsInEveryOrder
# This one counts allocations, and in a race build Pebble allocates much more for a read that reaches a table.
COUNTING = TestErasureReadsOnlyTheTimersThatItDrops
CORE = ./client $(addprefix ./internal/,admission cluster/directory cluster/membership cluster/witness gateway gateway/express gateway/router host journal node worker replication storage/disk storage/wal transport)
race: ## Run the tests of the core under the race detector, which needs a C compiler
	$(SUITE) -race -skip '$(BULKY)|$(COUNTING)' $(CORE)

bench: build ## Run the standard benchmark on a fresh local cluster
	@bin/keelhaul bench local

.PHONY: release release-check
release: ## Build the last commit's release into out/release, and publish nothing; needs git, Python and Node.js
	go run -C tools ./release

release-check: release out/bin/helm ## Install each of its files elsewhere, and try it; needs root, skopeo, umoci and qemu-user-static
	PATH="$(CURDIR)/out/bin:$$PATH" go test -tags release -count 1 -skip "TestNew|TestANew" $(if $(JOBS),-parallel $(JOBS)) ./test/install
	RELEASE="$(CURDIR)/out/release" go test -count 1 -run "PythonTutorial|TypeScriptTutorial" ./test/tutorial

out/bin/helm:
	GOBIN="$(CURDIR)/out/bin" CGO_ENABLED=0 go install -trimpath helm.sh/helm/v4/cmd/helm@v4.3.2

lint: ## Check formatting, go vet and staticcheck
	@test -z "$$(gofmt -l .)" || { echo "run gofmt on:"; gofmt -l .; exit 1; }
	go vet -tags openbugs,life,release ./...
	go vet -C bench/peers ./...
	go vet -C test/monitoring/collector ./...
	go vet -C connect ./...
	go vet -C tools ./...
	$(TOOL) staticcheck ./...
	staticcheck=$$($(TOOL) -n staticcheck) && cd connect && "$$staticcheck" ./...

.PHONY: connect connect-test connect-drill connect-bench
connect: ## Build bin/keelhaul-connect
	CGO_ENABLED=0 go build -C connect -trimpath -o ../bin/ ./cmd/keelhaul-connect

connect-test: out/kafka ## Test the connector on real servers; needs PostgreSQL, Java and Maven
	go test -C connect -count 1 -timeout 30m -parallel $(or $(JOBS),4) ./...

connect-drill: out/kafka ## Follow every fee from Kafka to PostgreSQL while nodes, connectors and the broker are killed
	go test -C connect ./test -v -timeout 0 -run EveryFee -rounds $(or $(ROUNDS),1) -seed $(or $(SEED),1)

connect-bench: out/kafka ## Time the connector's source beside the Go client, and its sinks
	go test -C connect ./test -timeout 0 -run '^$$' -bench . -benchtime 1x -count $(or $(COUNT),3)

out/kafka: connect/test/pom.xml
	rm -rf $@ $@.new
	mvn --quiet --batch-mode --file $< dependency:copy-dependencies -DoutputDirectory="$(CURDIR)/$@.new"
	mv $@.new $@

clients: client-tools ## Check and test the Python and TypeScript clients
	CI=true go test ./test/clients ./test/workers

client-tools: clients/python/.venv/installed ## Install their type checkers, and check the Python client's types
	cd clients/python && .venv/bin/mypy --cache-dir .venv/cache
	cd clients/typescript && npm install --no-audit --no-fund

clients/python/.venv/installed:
	python3 -m venv clients/python/.venv
	clients/python/.venv/bin/pip install --quiet mypy==2.5.0 pydantic==2.14.4
	touch $@

generate: ## Regenerate the Protocol Buffers code
	$(TOOL) buf generate

golden: ## Rewrite the golden files of the current disk and wire formats, unless they are sealed
	go test ./test/golden ./internal/transport -run Golden -count 1 -update

seal: golden ## Seal the golden files, so that the next change of a format needs a new version
	for dir in test/golden internal/transport; do (cd $$dir/testdata && sha256sum *-v[0-9]* > sealed.txt); done

chaos: build ## Check the promises through 1,000 real faults; as root it drops packets too
	bin/lab chaos --faults 1000 --clusters $$((($(CORES) + 3) / 4))

audit: build ## Check the documents' promises from the outside; needs root, nft, Python and Node.js
	CGO_ENABLED=0 go build -trimpath -o bin/ ./test/audit ./test/audit/depot
	cd clients/typescript && npm install --no-audit --no-fund
	bin/audit $(if $(JOBS),-jobs $(JOBS)) $(if $(SEED),-seed $(SEED)) $(PLANS)

.PHONY: promises
promises: ## Check test/record/PROMISES.md on real nodes under faults; needs root, nft, strace and Python, and most of an hour
	@JOBS=$(JOBS) test/record/all.sh $(RUNS)

SEEDS ?= 1-200 1000001-1000020 2000001-2000008 3000001-3000008 4000001-4000020 7000001-7000012 8000001-8000008 9000001-9000008 9000011 9000079 10000001-10000008 12000001-12000006 13000001-13000008 failed
sim: ## Simulate whole clusters under faults: make sim SEEDS=1-10000, or SEEDS=417 to replay one
	go run ./test/sim/sweep $(if $(JOBS),-jobs $(JOBS)) $(SEEDS)

clients/typescript/node_modules/zod:
	cd clients/typescript && npm install --no-audit --no-fund

sabotage: clients/typescript/node_modules/zod ## Break each safeguard in turn, and show what catches it; needs Node.js
	go run ./test/sabotage $(if $(JOBS),-jobs $(JOBS))

bugs: out/kafka ## Run the tests of the open bugs, which are expected to fail; needs Maven, and some need root
	go run ./test/bugs $(if $(JOBS),-jobs $(JOBS)) $(BUGS)

FUZZTIME ?= 30s
fuzz: ## Run every fuzzer for FUZZTIME, which is a time such as 10m or a count such as 500x
	@sh test/fuzz.sh $(FUZZTIME) $(or $(JOBS),$$((($(CORES) + 1) / 2)))
