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
//
// # Assumptions about etcd/raft
//
// Raft does not document the following. Check each against its source before an
// upgrade, and run the simulation. Its own log is at the debug level.
//
//   - A follower that is never ticked keeps its leader's lease until ForgetLeader, and draws no random timeout that matters.
//   - A pre-vote response needs no sync, although Raft queues it behind one ([Node.queueAppend]).
//   - A vote response may be stepped late, this replica's own included ([Node.finishRoundIfWon]).
//   - Any message with a higher term, MsgForgetLeader included, makes a replica a follower in that term ([Node.raiseTerm]).
//   - A heartbeat from raft.None advances the commit index and sets no leader ([Node.commitNewestMembership]).
//   - A heartbeat's commit index is not checked against the log ([Node.limitHeartbeatCommit]).
//   - A follower's Progress.Match never decreases within a term ([Node.compareWithLeader]).
//   - A heartbeat response from a probed follower causes an append, or a snapshot if Storage.Term fails ([Node.replaceLostLog]).
//   - An append keeps the entry pointers that Storage.Entries returned, and reads only their index, term and size ([storedEntries]).
//   - Storage.Entries may return no entries for an append ([logStorage.Entries]).
//   - The snapshot that is sent may be later than the one that Storage.Snapshot described ([Node.BeginSnapshot]).
//   - A leader that is the only voter answers reads before it has committed an entry of its term ([Node.canAnswerReads]).
package consensus
