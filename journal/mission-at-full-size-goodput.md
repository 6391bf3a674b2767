# The mission's goodput on 640 cells

Four hours of the mission with times divided by 15 reach 0.754 in the evaluator and 0.720 on real processes, at 55d6251e on seed 9101.

| Loss in the evaluator | Share of the budget |
| --- | --- |
| Idle in gaps | 0.133 |
| Idle in contact | 0.081 |
| Work that does not count | 0.051 |
