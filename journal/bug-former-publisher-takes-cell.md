# A former publisher took a cell from its successor

**Found by** an independent test of the [previous fix](bug-replaced-publisher-locked-out.md).

**Symptom.** A publisher had held a cell once, by mistake. It later took the cell from the running successor, whose cut was then refused for a day.

**Cause.** Claims were ordered by who had the cell first, and never ended. The order says nothing about who is right: the two earlier bugs have the same sequence with the roles swapped.

**Fix.** A claim is as strong as its tenure, the time over which the publisher has published the cell. A former publisher takes the cell back only from a shorter tenure, or from an equal one with a lower limit. A tenure of an hour ends all claims.

Two designs were dropped. Letting any former publisher lower the limits lets a wrong one shed a cell's jobs forever. Letting both keep their claims makes each lift the other's cuts.

**Cost.** A wrong publisher that holds a cell for an hour, or for longer than the right one did, keeps it until an operator frees it. A replaced publisher can return within its successor's first hour; the publications cannot tell that from hardware that returns after an outage. That is the known issue `replaced-publisher-returns`. Claims need version 3 of the directory.

A later attempt let a former publisher return only with a lower limit. That refused the replaced publisher, but a wrong one with a low limit then locked the right one out, and `TestDisplacedPublisherTakesItsCellBackUntilAnOperatorFreesIt` failed.

[Ceilings](doubtful-telemetry.md) have since replaced tenures.

**Tests.** `internal/planner/displaced_publisher_test.go`.
