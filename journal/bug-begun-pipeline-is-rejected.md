# A pipeline was rejected whole although a stage of it had succeeded

**Found by** a tester, on real processes.

**How it showed.** A mosaic was added after one of its tiles, 37% of the work, had succeeded. The mosaic and the other tile got `PIPELINE_DOES_NOT_FIT`.

**Cause.** The outline of a pipeline follows the edges to unfinished dependencies. One that had succeeded before the submission or the requeue left no edge.

**Fix.** Such a stage is marked as begun when its dependencies are resolved, and its pipeline with it. A dependency that is running at that time has always had this effect, whatever its size.
Not chosen: weighing the finished work against 15%. A stage knows only its direct dependencies, so that would still reject a pipeline whose earlier stages were large.

**Tests.** `planner.TestStageThatSucceededBeforeItsConsumerCountsAsBegunWork`.

**Cost.** Pipelines that depend on one task that has succeeded, such as a setup, are not shed whole in overload.
