# An ingested file never left a platform whose crosslink had failed

**Found by** reading the code, and then shown on real processes.

**How it showed.** The platform was in contact, but the artifact stayed incomplete for as long as its crosslink was down.

**Cause.** The origin kept its replica, and only that cell could send the other copies. The upload through a server existed only for an origin that can take no copy.

**Fix.** If the origin's platform is isolated with no planned end, and no ground cell can take a copy, its replicas retire, and the agent uploads the file like any client.
A planned gap of the crosslink is still awaited, since the ground link is usually far slower.

**Tests.** `planner.TestIngestBehindAFailedCrosslinkBecomesAnUpload` and `TestIngestWaitsForThePlannedEndOfACrosslinkGap`. On real processes, 3 MB were complete after 34 s, against not within 120 s, in one run each.

**Cost.** The file then passes the ground link, also if the crosslink returns a moment later.
