# A cell's fill for a gap made no progress, and blocked all other visits

**Found by.** The developer of the late reports, in a day of the mission on 24 cells (`generate mission --seed 11 --platforms 6 --cells-per-platform 4`, at `836fbbe3`).

**How it showed.** The evaluator ended at 21 h 23 min with "planner still has work after 1314 ticks at one instant". A leader would spin, and visit no other cell until that one changed or its horizon closed.

**Cause.** A visit that does not finish stays first in the queue, and the next tick begins it again. Its parts before the gap's fill cost 1,377 on that cell, of the tick's 1,000.
The fill checked the cost limit before each step, so it never took one. A tick has only 200 while requests wait, so shorter stalls were more likely on real servers. They were not counted.

**Fix.** The three loops of the fill check the limit after a step. While a pass is in progress, the repeated parts of the visit do not count against its share of the tick.

**Cost.** Such a tick is longer by those parts, which is usually under 0.1 ms.

**Test.** `TestGapFillProgressesBeyondTheCostLimit` fails if any one of the loops is reverted.
