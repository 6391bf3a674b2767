# The dashboard showed what was not so

**Found by** an independent test of the dashboard in a browser.

| It showed | Cause | Fix |
| --- | --- | --- |
| A wait for power on an idle fleet | A shortfall hid its reason code. | Every code but the fleet's own shortages is named. |
| A start "109 s ago" | The list shows the last committed estimate. | A past estimate is marked as out of date. |
| A running job with a finish time, on an unreachable cell | Only a deferral showed its outlook. | The panel warns, and gives no finish. |
| The previous task's panel for 15 s | The panel waited for the logs. | It waits 0.5 s, and a later refresh shows them. |
| "Throttled, 0 W" for a new job | The browser's clock was behind. | Times follow the server's `Date` header. |
| A denial after the request that followed it | The verdict was put after the last request. | It is placed by its time. The API still keeps only a task's last verdict. |
| "Signal SIGINT" for `exit 130` | The API has one code for both. | The field says "Possible signal". |
| "Every cell is ready" during a cut | A page beyond the list's end was empty. | It shows the first page. |
| A task's name over the sign-in form | The confirmation stayed open. | Signing out closes and empties it. |

**Test.** `TestPagePresentsResponsesTruly` in `dashboard`.
