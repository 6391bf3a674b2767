# The dashboard at 64,000 cells

The page should use only the public API, so that it cannot show what a token may not read. For the fleet map that
is too much data: `ListCells` returns 18.4 MB of JSON for 64,000 cells, and reading it took 3.2 to 3.9 s, for each
viewer and each refresh.

The map has one endpoint of its own, for operators, with a row of twelve values for each cell. Measured on three
servers with four shards, orbits and no agents, on a busy machine, twice each:

| Change | A viewer's request |
| --- | --- |
| Rows instead of objects | 4.0 MB |
| Compressed | 149 kB; 659 kB for a test fleet whose cells all differ |
| Read through `ListCells` | 2.3 and 2.4 s |
| Read shard by shard | 0.83 and 0.67 s |
| From the shared copy | 19 to 32 ms |

We had expected the encoding to be the cost. It was the merge by name, which reads a full page from every shard and
uses a part of each. The map sorts by platform anyway. A viewer now waits at most 250 ms for a renewal before it
gets the previous copy.

The map is one canvas. In headless Chromium without a GPU, issuing the drawing of 64,000 cells takes 38 ms, and the
page shows them 0.6 s after sign-in. One element for each cell was not tried; a test keeps the page under 500 elements.

Lists are polled and not watched, because a watch of every task carries each of the fleet's commits. Polling moves
rows under the pointer, so the page patches the document in place, and an approval names its task before it is sent.
