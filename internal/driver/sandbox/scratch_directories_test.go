package sandbox

import "testing"

func TestSharedMemoryDirectoryIsNotTheTemporaryOne(t *testing.T) {
	startProgram(t, `
for directory in "/tmp", "/dev/shm":
    assert os.listdir(directory) == [] and os.stat(directory).st_mode & 0o7777 == 0o1777, directory
    open(directory + "/rows", "x").close()`, 1<<30, 1<<20).requireSuccess()
}

func TestMemoryLimitCountsBothScratchDirectories(t *testing.T) {
	expectViolations(t, "memory_bytes=33554432", 32<<20, 1<<20, map[string]string{"files": `
for directory in "/tmp", "/dev/shm":
    for index in range(12): create_file(os.open(f"{directory}/{len(directory)}-{index}", os.O_CREAT | os.O_WRONLY), MIB)
memory = b"x" * (10 * MIB)`})
}

func TestJobThatExitsOnAFullScratchDirectoryIsOutOfMemory(t *testing.T) {
	runWithEachLimiter(t, func(t *testing.T, limiter option) {
		// A periodic check seldom falls between the write and the exit, and gives the same result if it does.
		for range 5 {
			p := startProgram(t, `
file = os.open("/tmp/data", os.O_CREAT | os.O_WRONLY)
block = bytes(MIB)
try:
    while True: os.write(file, block)
except OSError:
    os._exit(1)`, 16<<20, 1<<20, limiter)
			if exit := p.Wait(); !exit.IsOutOfMemory {
				t.Fatalf("exit = %+v, output = %q, expected IsOutOfMemory", exit, p.readOutput())
			}
		}
	})
}
