# What a job gets beyond its duration

**Problem.** `max_duration` defaulted to `duration`, so a program that needed a little more than its estimate failed on an idle fleet.

| Option | Judgement, on paper |
| --- | --- |
| Default `max_duration` to the deadline | An extension has the job's own priority, so a tenant would gain by declaring 1 s. |
| Short extensions that are never revoked | A decision every few seconds, and an urgent task still waits for one to end. |
| A class below all others (chosen) | Extensions grow by half of the run time, and any task reclaims them at once. |

A 10 s job that runs for 10 minutes gets 11 decisions. The first version also took 43 revisions: each extension was padded by 5 s, as if
its predecessor had been too short, and the job then reported every second of that padding. Extensions of an overrun now have the usual padding.

A waiting task in a long backlog holds no reservation, so an extension would always precede it. While tasks wait, an overrunning job therefore
lets its reservation end, and takes what the cell's fill leaves. That costs it a pause of one commit for each extension.

`Spec.may_overrun` is a field of its own, and `max_duration` still equals `duration`. A node of 0.1.0 ignores the field and enforces its own default,
which a `max_duration` of 0 would have made a second stricter. Such an agent [gets a later limit](bug-old-agent-kills-overrun.md).

## The rate of checkpoints

2,000 tasks with a `checkpoint_interval` of 1 ms caused 88,000 commits a second. The limits are in the agent, because that also covers
tasks that are already stored, and calls in a loop. A period of 1 s alone would leave a tenant 512 commits a second on each cell, so the tenant's
jobs also share 50 a second there. The same 2,000 tasks on six cells now cause about 300. The planner still charges bandwidth for the
interval that it granted, which overestimates.
