version: "2"
linters:
  default: standard
  enable: [bodyclose, copyloopvar, depguard, errorlint, misspell, nolintlint, unconvert, usestdlibvars]
  settings:
    depguard:
      rules:
        deterministic:
          files: ["**/internal/timeline/*.go", "**/internal/ledger/*.go", "**/internal/planner/**", "**/internal/agent/core/*.go", "!$test"]
          deny:
            - {pkg: context, desc: &reason "the simulation replays these packages from a seed"}
            - {pkg: crypto/rand, desc: *reason}
            - {pkg: log, desc: *reason}
            - {pkg: net, desc: *reason}
            - {pkg: os, desc: *reason}
            - {pkg: sync, desc: *reason}
            - {pkg: google.golang.org/grpc, desc: *reason}
        checker:
          files: ["**/internal/history/*.go"]
          deny:
            - {pkg: github.com/kobalt-orbital/umbra/internal, desc: "the promise checker shares no logic with what it checks"}
        base:
          files: ["**/internal/base/**", "!$test"]
          allow: [github.com/kobalt-orbital/umbra/internal/base]
          list-mode: lax
          deny:
            - {pkg: github.com/kobalt-orbital/umbra, desc: "base knows nothing of Umbra"}
        product:
          files: ["$all", "!**/internal/harness/**", "!**/cmd/**", "!**/bench/**", "!**/audit/**", "!$test"]
          deny:
            - {pkg: github.com/kobalt-orbital/umbra/internal/harness, desc: "only commands and tests use a harness"}
        ledger:
          files: ["**/internal/timeline/**", "**/internal/ledger/**", "!$test"]
          allow: [github.com/kobalt-orbital/umbra/internal/base, github.com/kobalt-orbital/umbra/internal/timeline, github.com/kobalt-orbital/umbra/internal/ledger]
          list-mode: lax
          deny:
            - {pkg: github.com/kobalt-orbital/umbra/internal, desc: "the ledger is below every other layer"}
        planner:
          files: ["**/internal/planner/**", "!$test"]
          allow: [github.com/kobalt-orbital/umbra/internal/base, github.com/kobalt-orbital/umbra/internal/timeline, github.com/kobalt-orbital/umbra/internal/ledger, github.com/kobalt-orbital/umbra/internal/planner]
          list-mode: lax
          deny:
            - {pkg: github.com/kobalt-orbital/umbra/internal, desc: "the planner depends only on the ledger"}
        planner-inputs:
          files: ["**/internal/planner/telemetry/**", "**/internal/planner/estimates/**", "**/internal/planner/placement/**", "**/internal/planner/fluid/**"]
          allow:
            - github.com/kobalt-orbital/umbra/internal/planner/commit
            - github.com/kobalt-orbital/umbra/internal/planner/fluid
            - github.com/kobalt-orbital/umbra/internal/planner/lifecycle
            - github.com/kobalt-orbital/umbra/internal/planner/telemetry
          list-mode: lax
          deny:
            - {pkg: github.com/kobalt-orbital/umbra/internal/planner, desc: "limits, estimates and indexes do not depend on the decisions that use them"}
        shard:
          files: ["**/internal/consensus/**", "**/internal/store/**", "**/internal/shard/**", "**/internal/cluster/**", "!$test"]
          deny:
            - {pkg: github.com/kobalt-orbital/umbra/internal/server, desc: "the server is above a shard and the cluster's directory"}
            - {pkg: github.com/kobalt-orbital/umbra/internal/checkpoint, desc: "a shard stores no job data"}
        cell:
          files: ["**/internal/agent/**", "**/internal/driver/**", "**/internal/checkpoint/**", "!$test"]
          deny:
            - {pkg: github.com/kobalt-orbital/umbra/internal/server, desc: &cell "a cell knows the servers only through the ledger's records"}
            - {pkg: github.com/kobalt-orbital/umbra/internal/shard, desc: *cell}
            - {pkg: github.com/kobalt-orbital/umbra/internal/planner, desc: *cell}
            - {pkg: github.com/kobalt-orbital/umbra/internal/simulator, desc: "an agent also runs on real hardware"}
        server:
          files: ["**/internal/server/**", "!$test"]
          deny:
            - {pkg: github.com/kobalt-orbital/umbra/internal/agent/core, desc: "a server knows an agent only through its protocol"}
            - {pkg: github.com/kobalt-orbital/umbra/internal/simulator, desc: "the scheduler never reads the simulator's internals"}
        examples:
          files: ["**/examples/**/*.go", "!$test"]
          deny:
            - {pkg: github.com/kobalt-orbital/umbra/internal, desc: "an example must compile outside this module"}
  exclusions:
    presets: [std-error-handling]
formatters:
  enable: [gofmt]
