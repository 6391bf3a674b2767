# What the code assumes of libraries and the kernel

A model that wrote none of the product read each use against the documentation and the source of the version in
`go.mod`, and against Linux man-pages 6.03. A mismatch was then proved with a test or a script. The numbers refer to
the findings in [release-audit.md](release-audit.md).

Most mismatches came with an optimization that replaced a library's default or bent its contract: a codec, a budget
on Raft's reads, a bound on decoding. The two worst were limits of the wire format that no layer above had accounted
for. Repeat this reading after any change of that kind, and after an upgrade of a row marked *source only*.

The sections up to *Linux* are from before release 0.1.0. [The second reading](#the-code-added-after-010) covers what came after.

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
| A full disk is survivable | A failed flush is retried, but a failed write of the manifest calls `Fatalf` | The store [repeats](bug-server-exits-on-full-disk.md) those writes and syncs. |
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

# The code added after 0.1.0

A second model, which wrote none of this code either, read it against the module sources, Linux man-pages 6.9.1, the source of gVisor
20240729 as Debian 13 ships it, and `layer.md` of the OCI image specification. Each **mismatch** was shown by a test that failed, or by a run
against the released binary. Three lessons stand out:

- The two encodings of the API fail in opposite ways across releases. Binary protobuf skips an unknown field, and our JSON refuses one. Each
  client was wrong for its own encoding.
- A convenience function is not the specification. `mutate.Extract` is the usual way to flatten an image, and was wrong in 7 of 16 cases.
- A fix that lists today's fields decays. The list of maps from finding 20 had already missed two additions, so its test now walks the schema.

## Protobuf across a rolling upgrade

| Assumption | Source | Verdict |
| --- | --- | --- |
| A server refuses a request that it cannot honor | The binary decoder keeps unknown fields and reports nothing | **Mismatch.** Against 0.1.0, `umbra task cancel --group nothing` cancelled every task of the tenant, and a task started before its dependency, without its image and secrets. The Go client now asks a server for its release before the first such request, and moves on to an upgraded one. An upgraded server refuses the new filters while a shard's leader may be old. A server that is rolled back after that question is not noticed. |
| An unset field may be named in JSON | `protojson` with `DiscardUnknown` off refuses the name, whatever its value | **Mismatch.** The Python client could not submit to 0.1.0, and its uploads and downloads named new fields too. It now omits unset fields, and repeats a download without `includeSha256`. |
| Equal transactions have equal bytes | `MarshalVT` ranges over maps | **Mismatch** for `secrets` and for a requeued task. Both now take the deterministic encoder. |

## grpc-go 1.85.0

| Assumption | Source | Verdict |
| --- | --- | --- |
| Every encoded response is freed while its connection lives | `loopyWriter.preprocessData` drops a message whose stream has just been reset, and does not free it | **Mismatch.** 98 of 152,023 calls that were cancelled at random moments kept their charge, which in time closes a healthy connection. The first `Free` now checks the call's context: 0 of 154,536, with one allocation fewer. |
| A buffer of 2 KiB returns to its pool | `mem.NewBuffer` pools what exceeds its threshold | Holds, *source only* |
| The last frame read is that of a new call | The tap runs in `operateHeaders` on the reading goroutine, whose `bufio.Reader` fills with one `Read` | Holds, *source only* |
| `net/http` reads ahead by a bounded amount | 1 MiB for each HTTP/2 connection by default | Holds |
| Per-call credentials can fail a call with `Unavailable` | `IsRestrictedControlPlaneCode` rewrites seven other codes | Holds |

## Images and archives

| Assumption | Source | Verdict |
| --- | --- | --- |
| `mutate.Extract` applies layers as the specification says | It starts from the highest layer, and keeps the first entry of each name | **Mismatch.** A hard link got the content of the file that replaced its target, or failed once that was deleted. A whiteout hid its own layer's entries. A file that replaced a directory did not hide it for good. `/a` did not replace `a`, a symlink with a surplus `..` vanished, and a file below a lower symlink failed the image. Layers are now applied in order. A file below an *absolute* symlink of a lower layer, with no entry for its directory, is refused. |
| A tar archive names a path once | `tar --append`, and GNU tar's link from a repeated file to itself | **Mismatch.** A later entry now replaces the earlier one, and spares its hard links. |
| Reading an archive verifies its gzip checksum | `tar.Reader` stops at the end marker, before the trailer | **Mismatch.** The rest is now read. |
| `os.Root` follows a symlink that stays inside | It refuses every absolute target | **Mismatch.** `ln -s $PWD/result out` failed a job that declared `out`. Such links are now resolved as the job sees them. |
| `os.Root` confines an extraction | Its documentation | Holds, and is tested |
| An index yields the cell's platform | `Platform.Satisfies` ignores a variant that the cell does not state | Holds. Of several matching images the first is taken. Docker 25.0 before its fix of early 2024 saved an untagged image with an empty index, which is refused. |
| A truncated snapshot is noticed | `tar.Reader` takes an end of input between entries for the end | Holds only because the chunked transport reports the missing last chunk. |

## gVisor 20240729

| Assumption | Source | Verdict |
| --- | --- | --- |
| Pauses nest, and return once no task runs | `Kernel.Pause`, `BeginExternalStop` | Holds |
| The job continues after a save, also after a failed one | `State.Save` kills it only without `Resume`; time and the network stack resume in deferred calls | Holds |
| The names and order of the request's fields and descriptors, the memory file's name, the text of an unsupported call, the 15 s wait for open connections | `control/state.go`, `urpc.go`, `loader.go`, `compat.go`, `controller.go` | Hold, *source only*. The trial job at startup exercises the first two. |
| A save flushes the job's files to the host | `gofer.filesystem.PrepareSave` syncs them; mounts other than the root are `shared` | Holds. That sync is part of each pause. |
| A restore accepts files with other inodes and times | `restorer.restore` passes empty `CompleteRestoreOptions` | Holds. It checks no size either, so only the checkpoint's digests keep files and memory together. |
| The engine checks the CPU | `CheckHostCompatible`: a superset of features, and the same cache line size | Holds, *source only*. The planner does not know the second condition. |
| The image's files may be deleted once the launcher exits | The pages are loaded before `restoreDone` | Holds for this release |
| The job notices nothing | `PrepareSave` evicts unused directory entries, and `inoByKey` starts empty | **Mismatch, now documented.** A closed file's inode number changes, and so does every `ctime`. |
| Other kernel objects survive | A Python program for each, through three saves in place and through three restores | Holds for TCP connections (idle, busy, unaccepted, IPv6), UDP, Unix sockets with a descriptor in flight, FIFOs, a terminal, a half-read directory, renamed and read-only open files, mappings, `flock` and `multiprocessing`. |

## Linux

| Assumption | Source | Verdict |
| --- | --- | --- |
| An intercepted call behaves as it would natively | seccomp_unotify(2): a signal interrupts the wait for the supervisor | **Mismatch, now documented.** With a 1 kHz timer and a handler without `SA_RESTART`, 77 of 5,000 `memfd_create` calls failed with `EINTR`. No flag covers the time before the supervisor receives the call. |
| A second listener fails with `EBUSY` | seccomp(2) | Holds |
| `PTRACE_GETEVENTMSG` succeeds only in a stop; `PTRACE_O_EXITKILL` | ptrace(2) | Hold |
| The supervisor may use `kcmp` and `pidfd_getfd` on the job | Both need ptrace access, which the owner of the parent namespace has | Hold. `kcmp` needs `CONFIG_KCMP`. |
| Fields 16, 17 and 20 of `stat`, and `io`, include or count what the meters expect | proc_pid_stat(5), proc_pid_io(5), getrusage(2) | Hold for children that are waited for. With `SIGCHLD` ignored, 200 short children counted 0.24 s instead of 2.4 s, as the manual of jobs warns. |
| A job cannot leave `SCHED_IDLE` | sched(7): not beyond its `RLIMIT_NICE`, which is 0 | Holds |
| Each session has an autogroup, unless the CPU controller overrides that | sched(7) | Holds |
| `oom_kill` alone does not prove that the job broke its limit | The cgroup v2 guide: "any kind of OOM killer" | Holds: `oom` must have risen too. |
| A delegated cgroup starts empty, and holds no process once it has controllers | systemd's `CGROUP_DELEGATION.md` | Holds, only read |
| systemd marks a delegated cgroup with `user.delegate` | Other projects' code only, which dates it to systemd 251 | The manual now names that version. Without the mark, the agent polls. |
| `SEEK_DATA` gives `ENXIO` in a final hole, and may report holes as data | lseek(2) | Holds: zeros are found by content too. |
| Punching a hole needs `FALLOC_FL_KEEP_SIZE` | fallocate(2) | Holds |
| An unchanged `ctime` means unchanged content | inode(7) promises nanosecond fields, not a new value for each write | Holds for the cache, which waits 1.1 s. `requireUnchanged` has no such window, so it can miss a write in the tick of the scan. It is a second defense behind the pause. |
| Renames in one directory persist in order | Not promised | Not assumed: the directory is synced between the packs and their record. |

## Other libraries

| Assumption | Source | Verdict |
| --- | --- | --- |
| The twelve assumptions in `internal/consensus/doc.go` | `raft.go`, `log.go` and `tracker/progress.go` of 3.7.0 | Hold, *source only*. A heartbeat's commit index beyond the log is checked, but by a panic. |
| A Pebble checkpoint without a WAL holds every batch | `DB.Checkpoint` links only tables | Holds, because the store flushes under the writer's mutex first. |
| `ValidateBlockChecksums` reads every block | `sstable/reader.go` | Holds for data, index, filter, range and metadata blocks. Values are not separated. |
| `IngestSplit` and `DisableIngestAsFlushable` change only where and when a file lands | Their comments in `options.go` | Holds |
| S2 allocates what a block declares | `s2.Decode` | True, so the declared length is compared first. |
| Zstandard's output is bounded, and its coders start no goroutine | `DecodeAll` checks the declared and the actual size against `WithDecoderMaxMemory`, and `EncodeAll` declares no window above a frame's size | Holds |
| `hkdf.Expand` needs no extraction | Its documentation: for a uniformly random key | Holds. The scope is encoded with lengths and selects the key, so no additional data is needed. A nonce repeats only with its plaintext, or by a collision of 96 bits within one field of one task. |
| The names of the heap metrics exist | `runtime/metrics/description.go` | Holds |
| `GOMAXPROCS` follows the cgroup's CPU limit | Not after the first call that sets it | Harmless: an agent keeps the limit that it started with. |
| `HTTPResponse.read(n)` reports a short body | `http/client.py` of 3.11: only a chunked one | Holds: `read_exactly` compares the length itself. |
| Python 3.13 accepts the cluster's certificates | Its default context verifies strictly | Holds, on a running cluster |

## Files that users write

Task files in YAML and JSON, the client's configuration and a CSV trace were rewritten in about 250 ways, as editors and spreadsheets save them. None
was misread. Two hand-written forms were: `array: {size: 3}` submitted one task, and an ID that named both an array and a task referred to the later
one. Both are now refused. A tab or a no-break space in YAML is now named with its line.

## Not checked

Nothing ran on arm64, under a delegated cgroup, on XFS or Btrfs, across two CPU models, or with an image saved by Docker or Podman. No cluster of mixed
releases was run: the clients met one of 0.1.0 alone, and a mix only as mocks. The source of the kernel was not opened, so the locks behind `SEEK_DATA`,
`FIEMAP`, `SO_MEMINFO` and the `children` file are unconfirmed, as are file locks on Windows and NFS, and the advice on huge pages.
