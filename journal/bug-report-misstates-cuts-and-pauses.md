# The scenario report misstated cuts and pauses

Found by independent tests of scenario runs.

The summary said "commit acknowledged in infinite time" for a forecast cut, which has no acknowledgement to measure. It now says
"committed in advance" (`TestForecastCutHasNoAcknowledgementTime`).

A report gave an evacuation's longest pause as 134 s, where the events showed 14 s. That history was not examined. Reading the code gave one
way to overstate it: a job that returned to the cell had the pauses of its later moves counted too. Only pauses that begin before its
departure count now (`TestEvacuationOmitsPausesOfLaterMoves`).
