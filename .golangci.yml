version: "2"
linters:
  default: standard
  enable: [bodyclose, copyloopvar, depguard, errorlint, misspell, nolintlint, unconvert, usestdlibvars]
  settings:
    depguard:
      rules:
        deterministic:
          files: ["**/internal/timeline/*.go", "**/internal/ledger/*.go", "**/internal/planner/*.go", "**/internal/agent/core/*.go", "!$test"]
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
        examples:
          files: ["**/examples/**/*.go", "!$test"]
          deny:
            - {pkg: github.com/kobalt-orbital/umbra/internal, desc: "an example must compile outside this module"}
  exclusions:
    presets: [std-error-handling]
formatters:
  enable: [gofmt]
