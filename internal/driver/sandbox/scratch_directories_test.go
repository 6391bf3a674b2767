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
