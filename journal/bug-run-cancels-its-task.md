# `umbra run` cancelled a healthy task, or invited a second run

**Found by.** An independent test of the clients and connectors.

**How it showed.** Killing any one server made the command print "interrupted" and cancel its task. So did a loss of the quorum for 36 s, with exit code 6, "safe to retry". Without `--id`, that retry ran the job twice. While nobody read its output, the command ignored signals.

**Cause.** It took every `SIGPIPE` for a closed output, but a write to a dead server's socket raises one too. It cancelled after any error. Only `task submit` marked an unsafe retry. The cancellation followed a write that could block.

**Fix.** One function, `runTask`, cancels, and only after a signal or an `EPIPE` from printing. It does not wait for the goroutine that prints, and for at most 2 s for its last message; an independent test of the fix found that `2>&1` still blocked that. Once the task exists, the command retries for 2 minutes; any failure then leaves the task running and names it, with exit code 1 if a repetition would submit another. A job's own exit status 2 or 130 no longer selects the command's messages.

**Not chosen.** Waiting until the task's deadline would hang a workflow for a day, by default, if the client has lost its route for good.

**Test.** `TestRunBehavesLikeLocalCommand`.
