// Package consensus replicates opaque log entries with etcd/raft. It knows
// nothing about the state machine that applies them.
//
// A [Node] is one replica as a single-threaded, deterministic state machine:
// messages, ticks and disk completions go in, and messages, disk writes and
// events come out. A [Host] runs any number of nodes, one per [Group], on real
// connections and timers. The simulation runs the same Node without a Host.
//
// # Duties of the state machine
//
//  1. Open its store and pass the position that it holds durably to
//     [Host.OpenGroup]. Delivery resumes after that position. A damaged store is
//     erased and opened at the zero position.
//  2. Whenever [Group.EventsReady] fires, handle [Group.TakeEvents] in order.
//  3. Propose only after an [EventLeadership] with Ready set, and with its term.
//     Discard speculative state at the next EventLeadership.
//  4. Call [Group.ReportDurable] after each flush. The log is the state
//     machine's write-ahead log and is compacted only up to that index.
package consensus
