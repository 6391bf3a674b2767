// Package checkpoint stores versioned directory trees as content-addressed
// chunks, and transfers them between cells. It knows nothing of the ledger: the
// caller decides what to capture, where to send it and when to release it.
//
// An object (a task's checkpoints and results, or an artifact) has versions.
// A version has up to two trees, state and result, each described by a manifest
// that lists the BLAKE3 digests of its files' chunks. Chunks are shared among
// the versions of one object and never among objects, so content addressing
// reveals nothing across tenants.
//
// A [Store] keeps one directory per object:
//
//	<object>/<number>.pack               chunks, then their index
//	<object>/<epoch>-<sequence>.version  a header, then the manifests
//	<object>/logs/                       the last logs of a job that was cancelled here
//	<object>/*.tmp                       unfinished files, never read
//
// Both kinds of file are immutable. Each is written under a temporary name,
// synced, evicted from the page cache, read back, checked and only then renamed.
// Packs are renamed before the version that needs them, so a version that is
// listed is verified. Deletion runs in the opposite order.
//
// A [Transport] moves versions. Whichever side dials, the receiver requests the
// chunks that it lacks, so a request is also the credit to send them.
package checkpoint
