// Package server is the `umbra server` process: it hosts replicas, and serves
// the API on top of a [router.Router].
//
// A call passes the interceptor, which admits its caller. Its handler validates
// the request with package convert, picks shards from the cached directory, and
// runs commands and queries through the router. A service holds only the parts
// that it uses, such as the directoryCache or the dataRelay. The files, by layer:
//
// The process
//   - server.go starts and stops it; peers.go dials the other servers; codec.go selects gRPC's codec.
//   - health.go, metrics.go and pages.go serve readiness, metrics and HTTP pages.
//   - restore.go and recovery.go run on a stopped server.
//
// Admission of a call
//   - interceptor.go applies access.go (who may call what) and admission.go (when).
//
// Reaching the shards
//   - Package shardclient runs commands and queries, and package submission selects a task's shard.
//   - directory.go keeps this server's copy of the cluster directory current; clock.go estimates the ledger's time.
//
// The tenants' API
//   - Tasks: tasks.go, submit.go, routes.go and watch.go.
//   - Data, which holders.go relays from cells: artifacts.go, inputs.go, outputs.go and logs.go.
//
// The operators' API
//   - Fleet: fleet.go, platforms.go and telemetry.go.
//   - Policy and quotas: policy.go, tenants.go and package quota.
//   - Credentials: tokens.go, token_keys.go, enrollment.go and rotation.go.
//   - Servers and shards: cluster.go, backup.go, control.go (calls among
//     servers), replicas.go (which makes Raft follow the directory) and balancing.go.
package server
