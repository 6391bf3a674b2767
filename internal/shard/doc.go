// Package shard joins the planner, the ledger, the store and consensus.
//
// A [Core] is one replica as a single-threaded, deterministic state machine:
// calls, reads, agent requests and log events go in, and proposals, commits and
// callbacks come out. A [Replica] runs a Core on a goroutine, with a real Raft
// group and store. The simulation runs the same Core without a Replica.
package shard
