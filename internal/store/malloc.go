package store

// In a build with cgo, Pebble takes its cached blocks from malloc. glibc gives each thread
// an arena, up to eight a core, and an arena keeps most of what is freed in it. Goroutines
// move between threads, so each arena would slowly grow to the peak of the whole cache.
// The limit is set by a constructor, because the runtime starts threads before any Go code.

/*
#include <malloc.h>

__attribute__((constructor)) static void limitArenas(void) {
#ifdef M_ARENA_MAX
	mallopt(M_ARENA_MAX, 1);
#endif
}
*/
import "C"
