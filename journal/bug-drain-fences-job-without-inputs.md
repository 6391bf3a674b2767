# A drain fenced a job whose target could not unpack its input

Found by an independent test of jobs. An input unpacked to 150 MiB, and the other cells had 100 MiB. The drain committed, and the task failed after its restarts.

The ledger knows only an input's stored size, and nothing read the result of the target's staging. Now the source of a task with an image or a
directory input asks the target after the last delta, and reports a refusal with the handoff. The planner treats it as it does a refused process image.

The cost is one more exchange in the pause of such a job, and a handoff that waits for the staging, also from a failing cell. While no cell has
room, each attempt pauses the job again, 10 s after the last. A target or a leader of an earlier release lets the move commit as before.

Tests: `TestSourceLearnsThatItsTargetCannotStageInputs`, `TestHandoffReportsTheInputRefusalOfItsTarget`, `TestDrainTriesAnotherTargetIfOneCannotStageInputs`.
