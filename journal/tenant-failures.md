# Failures that a tenant can handle

**Problem.** In a trial by a tenant, 100 attempts were spent in 57 s, a job that was killed for memory could get no more, and a crashed job's files were gone.
The options were compared by reasoning; only the chosen ones were built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where a failed job's files go | A directory of the result beside the logs | The outputs: outputs ahead of the stored state forbid a requeue, since the job would produce them again, and consumers would see them. |
| What more memory costs | An attempt | A free restart: the agent and the restore both decide from `max_attempts` whether a failure is final, and would each need a second rule. |
| How a size changes | As an amendment, only while the task has no cell | A new task with the old checkpoint: it needs a new request ID, which its consumers do not name. |
| Work after a change of power | It stays energy | Scaling it to keep the run time: the bill and every stored checkpoint would have to change. |
| A path with a wildcard that also exists | It stands for itself | Always a pattern: a task of an earlier release may name a file `[x]`. |
| Expanding a pattern | By components, with a bound on the entries read | `fs.Glob`: ten symlinks to `.` and a pattern of 20 components would occupy the agent for good. |
| The input from a failed dependency | It leaves `Spec.inputs` when the task is unblocked | A flag on the input: staging, placement, retention and dispatch would each have to skip it. Mounting its committed outputs: a merge would take half a tile for a whole one. |
| Failures while a task is blocked | They stay in the producers' markers | Recording each in the consumer's spec: 1,000 failures of 10,000 tiles would write that spec 1,000 times. |
| The end of a backoff | At most half of the slack | The full delay: the task would be rejected for a deadline that an earlier attempt could meet. |

With these in the simulation's workload, seed 30 reported a preemption for no other task. The planner was right: it had evicted a job for its devices, and
started the beneficiary in the next transaction. The checker knew that sequence only for memory.
