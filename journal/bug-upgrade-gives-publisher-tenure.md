# An upgrade gave a wrong publisher a tenure of an hour

**Found by** an independent test of the planner's fixes.

**Symptom.** A publisher had published a cell once under the earlier release. After the upgrade it took the cell from its live successor, whose cut was refused.

**Cause.** A record without a [tenure](bug-former-publisher-takes-cell.md) counted as established. No holder needs that, because such a record has no former publishers either.

**Fix.** A tenure counts from the first publication under version 3 of the directory.

**Cost.** A publisher that is down throughout the upgrade, and loses its cell meanwhile, has no claim from its earlier time. An operator frees the cell.

**Tests.** `TestTenureOfAPublisherThatAnEarlierReleaseBoundCountsFromTheUpgrade` in `planner`.
