# Live tasks are held encoded

**Problem.** A live task was nine heap objects of 1,052 bytes in all. With 1.8 million on a server, the collector
marked for 3.5 to 4.6 s, and that set the p99 ([scale-out.md](scale-out.md)). Each transaction was also encoded and
decoded by reflection, which took 7 µs a task on the leader and 5 on a follower.

## Options

Only the last was built. The others were compared on paper.

| Option | Why not |
| --- | --- |
| One allocation for a task and its parts | The collector still scans 800 bytes of pointers a task. |
| Flat structs | A second schema, converted by hand, which every new field must join. |
| Encode only the tasks that are old | Needs an age queue, and leaves short tasks as they were. |
| Encodings in slabs | An allocator of our own, whose size classes keep their peak. It would save only the marking of one pointer a task. |
| **Each encoding as one `[]byte`, decoded when read** | |

`State.Task` and `Cell.Tasks` kept their signatures, so the planner's policy did not change. Its waiters had to stop
holding records. The indexes by id and by request are open-addressed tables that store no keys.

| `BenchmarkRestart`, a million live tasks | Before | After |
| --- | --- | --- |
| Heap a task | 1,052 B | 302, 315 and 440 B |
| One full collection | Not measured here | 67 to 111 ms |
| Loading, on a loaded machine | 7.2 to 7.8 s | 5.4 s; 2.5 s once the planner indexed tasks as they were loaded, not in a second pass |

Half of the tasks wait in the later runs, and none did before. The heap figure is a difference of two readings. We
did not find out why it varies; counting the structures gives about 440 B.

## What went wrong

- **Encoding on the loop.** The first version encoded in `Apply`, and deleted the encoder's goroutine, on the guess
  that generated code would take 0.4 µs a task. With the proposal it took an eighth of the loop, and the goroutine is
  back. A task now stays decoded until its transaction commits.
- **A limit cut decoded every task.** That was 45 ms of 205 for 38,400 tasks. A table that fits in the cache now
  stays decoded.
- **Generated code is not a drop-in replacement.** `UnmarshalVT` merges, so a retried call doubled its results.
  `MarshalVT` writes a map in Go's order, so a task with two labels had no fixed bytes. Neither checks UTF-8. The codec
  now resets, a transaction with such a map takes the deterministic encoder, and what clients and agents send is
  still decoded by reflection. Stale generated code would drop a new field silently, so a test sets every field.
- **The version of vtprotobuf.** Its last tag precedes the commit that gRPC requires, and asking for the tag
  downgraded gRPC by twenty releases.
