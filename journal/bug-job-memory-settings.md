# Three ways in which a job's memory limit went wrong

**Found by** an independent test with real programs and container settings.

| Name | How it showed | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| `inherited-oom-setting-hangs-job` | A job slept at its limit, and kept its power. | A cgroup of version 1 inherits `oom_kill_disable`. | Each job's is cleared. | `TestGroupDoesNotInheritADisabledOOMKiller` |
| `node-ignores-memory-limit` | Node.js sized its heap by the host, and was killed. | libuv needs `memory.soft_limit_in_bytes` too. | The job's view has it. | `TestCgroupViewOfVersion1HasBothMemoryLimits` |
| `refused-allocation-keeps-memory` | Each attempt got `EDQUOT` in `/dev/shm` with the same `memory`. | The filter refused the call, so nothing knew of it. | The supervisor refuses it, and a failure after that is a lack of memory. | `TestFailureAfterARefusedAllocationIsALackOfMemory` |

Killing the job at the refusal would be simpler, but would end a program that falls back to a smaller size.

**Cost.** A job that handles the refusal and later fails for another reason is also retried with more memory. `TestFilterVerdicts` now expects the supervisor's verdict
for a large `fallocate`, and a filter without a listener still refuses it.
