# A shortened job was suspended for windows that were promised after its start

**Found by.** A [review](review-of-loosened-checks.md) of the known issues.

**How it showed.** A job that was accepted with `SHORTER_DURATION` outlasted its prediction, waited for the window of a later task with hours of slack, and missed its deadline.

**Cause.** The load behind the shortened plan counted as free, and no extension moves a window.

| Option | Result |
| --- | --- |
| [Reserve that load until the deadline](time-limits.md#a-shortened-plan-reserves-nothing-behind-it) | 0.011 less goodput, and 0.17 in the worst slice |
| The extension postpones others, to run without a pause | Built. It moves running jobs only, and the test still failed. Letting it revoke windows would break the other task's promise. |
| Keep that load from new windows only (chosen) | See below |

**Fix.** A search for a window counts each shortened job on the cell for the rest of its declaration, until its deadline. A task that starts at once may take the load, so no power idles, and the job may postpone that task.

| Scenario | Goodput before, after | Reserved windows kept |
| --- | --- | --- |
| Four slices of HPC2N, 4 cells | 0.902, 0.908 | 0.939, 0.940 |
| Three slices of RICC | 0.805, 0.805 | 0.946, 0.960 |
| `mission`, 24 cells, seeds 41 to 43 | 0.804, 0.803 | 0.996, 0.996 |

**What is left.** The window of a critical task, of one that has run before, or of one that preempts others may still take that time.

**Test.** `TestJobThatOutlastsItsPredictionPrecedesALaterTask`.

**Cost.** A task with an earliest start may be deferred although the shortened job then ends in time. It is pulled forward at that exit.
