version: v2
plugins:
  - local: [go, tool, -modfile=tools/go.mod, protoc-gen-go]
    out: .
    opt: module=github.com/kobalt-orbital/umbra
  - local: [go, tool, -modfile=tools/go.mod, protoc-gen-go-grpc]
    out: .
    opt: module=github.com/kobalt-orbital/umbra
  # Codecs without reflection, for the messages that every decision passes through.
  - local: [go, tool, -modfile=tools/go.mod, protoc-gen-go-vtproto]
    out: .
    opt: [module=github.com/kobalt-orbital/umbra, features=marshal+unmarshal+size]
    types:
      - umbra.v1.SubmitTasksRequest
      - umbra.v1.SubmitTasksResponse
      - umbra.v1.SubmitTaskResponse
      - umbra.v1.WatchTasksResponse
      - umbra.v1.SenseRequest
      - umbra.agent.SessionRequest
      - umbra.agent.SessionResponse
      - umbra.shard.ForwardRequest
      - umbra.shard.ForwardResponse
      - umbra.store.Batch
      - umbra.ledger.UsageProfiles
