# What the code assumes of libraries and the kernel

A model that wrote none of the product read each use against the documentation and the source of the version in
`go.mod`, and against Linux man-pages 6.03. A mismatch was then proved with a test or a script. The numbers refer to
the findings in [release-audit.md](release-audit.md).

Most mismatches came with an optimization that replaced a library's default or bent its contract: a codec, a budget
on Raft's reads, a bound on decoding. The two worst were limits of the wire format that no layer above had accounted
for. Repeat this reading after any change of that kind, and after an upgrade of a row marked *source only*.

## grpc-go 1.85.0 and protobuf

| Assumption | Where | Source | Verdict |
| --- | --- | --- | --- |
| Any string can be encoded | An exit's failure text | Protobuf refuses invalid UTF-8, and `SendMsg` then aborts the stream | **Mismatch, finding 17.** The text is now sanitized. |
| A message is below the receiver's limit | Log entries, agents' sessions | `rpc_util.go`: a larger one ends the stream, and a sender that repeats it never recovers | **Mismatch, finding 21.** Pages (2 MiB), polls and link batches (1 MiB) were bounded by bytes; a task's record and a batch of reports were not. |
| `Unmarshal` replaces the message | The client reuses a response for each attempt | `encoding/proto` resets; vtprotobuf's `UnmarshalVT` merges | **Mismatch, finding 20.** The codec now resets. |
| Equal records have equal bytes | `ledger.Apply` | `MarshalVT` ranges over maps | **Mismatch, finding 20.** Maps of two or more entries take the deterministic encoder. |
| A failed `Send` interrupts `Recv` | `SubmitTasks` | Only if grpc-go itself failed. An interceptor's error aborts nothing. | **Mismatch, finding 22.** The handler now sends, so it returns. |
| A codec's error keeps its code | The bound on a request's fields | `rpc_util.go` turns it into `Internal` | **Mismatch, finding 23.** |
| One sender and one receiver for each stream | Links, sessions, sensors, watches, `SubmitStream` | `stream.go`; `CloseSend` counts as a send | Holds. Each has one sending goroutine, and a watch of several shards sends under a mutex. |
| A message may change after `Send` | `sendInParts` reslices its own response; artifacts and backups reuse their buffer | Documented as unsafe, because stats handlers and tracing may read it later. `SendMsg` encodes before it returns. | Holds, *source only*, while no stats handler or tracing is installed. |
| Decoded data does not alias the pooled buffer | `codec` | The safe `UnmarshalVT` copies strings and bytes | Holds. The `unsafe` feature is not generated. |
| An error of a client's `Send` is read from `Recv` | Sessions, links, `SubmitStream` | `stream.go` | Holds |
| A server's `Recv` returns when its handler does | Links, sessions, `SubmitTasks` | Writing the status cancels the stream | Holds |
| Pings are not punished | Clients ping every 10 s; servers allow one a second, also without a stream | `handlePing`; `WithKeepaliveParams` raises less than 10 s to 10 s | Holds. Failover uses its own timers of 0.4 to 3 s, never keepalive. |
| Keepalive ends a dead connection | Servers | `SetTCPUserTimeout` silently skips anything but a `*net.TCPConn`, so the gateway's connections lack it | Harmless: the ping's own timeout closes them. |
| Fixed windows turn off bandwidth pings | `InitialWindowSize` | It sets `staticWindowSize` | Holds, *source only*. The documented names are `StaticStreamWindowSize` and `StaticConnWindowSize`. |
| A stalled stream blocks no other | Watches that share a connection | The connection's window is returned on receipt, not on the application's read | Holds. Each stalled stream may hold 4 MiB. |
| grpc-go repeats no call that a server has seen | No service config | Transparent retries cover only streams that the server never processed | Holds. The client's own retries and hedging do repeat calls, so every method is idempotent. |
| Cancelling a hedged attempt stops it | `client.unaryCall` | The reset races with the handler | Not guaranteed; see *Open* in the audit. 16 of 16 hedged drains on a paused server did not take effect twice. |
| `ResourceExhausted` means overload unless it says "larger than max" | `client.IsRetryable` | The messages in `rpc_util.go` and `stream.go` | Holds, *source only* |
| `Stop` may overlap `GracefulStop` | `Gateway.Drain`, `Close` | `Server.stop` releases its mutex while it waits for handlers | Holds |
| `GracefulStop` ends | Watches never finish by themselves | It waits for every stream | Holds: a watch ends when the server drains, and `Close` follows after 2 s. |
| Handlers may outlive `Stop` | `Server.Close` | `WaitForHandlers` is off | Holds: a stopped replica and a closed store return errors. |
| A server's own timeout is not the caller's | `callShard`, the interceptor | A client does not retry `DeadlineExceeded` or `Canceled` | Holds: both become `Unavailable`. |

## connect 2.0.2

| Assumption | Source | Verdict |
| --- | --- | --- |
| `Send` and `Receive` may overlap each other, but not themselves | `ServerStream` | Holds, as for gRPC |
| The end of a request stream is `io.EOF` | It only *matches* under `errors.Is` | Holds: the adapter returns `io.EOF` itself. |
| The size limit is for each message | `WithReadMaxBytes` | Holds |
| Codes have the numbers of gRPC's | `connect.Code` | Holds; the audit compares both protocols' errors with the manual. |

## etcd/raft 3.7.0

| Assumption | Source | Verdict |
| --- | --- | --- |
| `Storage.Entries` may return no entries | `storage.go` promises at least one. The sender tolerates none, but `hup` scans the unapplied entries and panics. | **Mismatch, finding 19.** Unapplied entries now stay cached. The sender's tolerance is *source only*. |
| `ErrCompacted` for an unreadable entry causes a snapshot | `maybeSendAppend` | Holds, for the same reason only for applied entries |
| Appends are durable before their responses, and in order | `Config.AsyncStorageWrites` | Holds: one write is in flight, and a failed one is repeated before any later. |
| A commit index alone need not be synced | The same; `Ready.MustSync` | Holds |
| Apply responses need no durability | The same | Holds. The log is compacted only through what Pebble has flushed. |
| The caller owns the slice from `Entries` | `storage.go` | Holds: each call allocates. |

## Pebble 2.1.7

| Assumption | Source | Verdict |
| --- | --- | --- |
| Without its WAL, a crash leaves the state of some earlier batch | `DisableWAL` is marked untested; memtables flush whole and in order | Holds, *source only*. The simulation and the power losses test it. |
| `AsyncFlush`'s channel covers every earlier batch | It belongs to the newest memtable | Holds |
| An iterator keeps its view across an excise, and a snapshot does not | `NewSnapshot` | Holds. Raft's snapshots use an iterator. Listings use a snapshot, but on a leader, which installs none. |
| An ingestion is durable | One that is queued behind a memtable needs the WAL | Holds: the store flushes before and after. |
| A full disk is survivable | A failed flush is retried, but a failed write of the manifest calls `Fatalf` | The process then exits, with all its shards, and recovers at its restart. |
| The request filter has no false negative | A lookup reads the written sequence before it loads the filter, and a key enters the filter before its batch commits | Holds |

## Linux

| Assumption | Source | Verdict |
| --- | --- | --- |
| `fdatasync` covers a file's size; a new name needs a sync of its directory | fsync(2) | Holds in the log, the chunk store and `durable`. |
| After a failed sync, the data is not on disk, whatever later calls say | fsync(2) | Holds: the log starts a new segment, the exit log is rewritten, and a pack is discarded. If the process restarts before the log's next write, it may read such a frame from the page cache. A later power loss then shows as a damaged log, which counts against the minority of disks. |
| `rename` replaces atomically | rename(2) | Holds. The clients' downloads rename without a sync, as `cp` would; they can be fetched again. |
| `POSIX_FADV_DONTNEED` after a sync makes the next read come from the disk | posix_fadvise(2): advice, and only for clean pages | Holds on disk file systems. On tmpfs, and behind a device's cache, verification reads memory. |
| `sync_file_range` makes nothing durable | sync_file_range(2) | Holds: it only starts writeback, or write-protects pages. |
| Holes can be punched | fallocate(2): ext4, XFS, Btrfs and tmpfs | Holds on those |
| A job dies with process 1 of its namespace | pid_namespaces(7) | Holds |
| `pivot_root(".", ".")` and a lazy unmount remove the old root | pivot_root(2) | Holds |
| Only the tracer ends a ptrace stop, and it must return a pending signal | ptrace(2) | Holds. A throttled job lost none of 300 signals and 625 exit statuses, with `exec` from threads, and its own stopped child stayed stopped. Some calls return `EINTR`, as the manual says. |
| A filter must check the architecture and the x32 bit | seccomp(2) | Holds |
| `RLIMIT_NPROC` binds the job | getrlimit(2): not for root | Holds: under a root agent the job is `nobody`. |
| A cgroup with controllers for its children holds no process | cgroups(7) | Holds: the agent moves itself to a leaf. Only read, because the test machines delegate no cgroup. |
| A dead process's sockets close by descending descriptor | Undocumented | Only the speed of a failover depends on it. |

Landlock is not used.
