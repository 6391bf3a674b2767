package exec

import "testing"

func TestJobUnderTheEngineCanOpenAsManyStateFilesAsItsLimitAllows(t *testing.T) {
	t.Parallel()
	// Beyond 10,000 files, which take seconds, it only compares the limits. The hard one is that of the engine.
	j := startProcessScript(t, `python3 -c '
import os, resource
soft, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
assert 2 * soft < hard, (soft, hard)
for index in range(min(soft - 10, 10000)): os.open(str(index), os.O_CREAT | os.O_WRONLY)'`)
	j.requireSuccess()
}
