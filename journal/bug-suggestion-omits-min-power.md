# A suggested power was refused if the task had a `min-power`

**Found by** the reviewer of the manual, in the quick start: `task explain` suggested `--power 200W` for a task with a `min-power` of 900 W, and that change alone was refused.

**Cause.** A power is suggested only if the task's lowest does not fit, so the planner lowers both when it checks one. Neither the command line nor the API said so.

**Fix.** Both now say that it replaces `min-power`. Omitting the suggestion for such tasks would also have been true, but less useful.

**Test.** The command line's test of a rejection expects that text.
