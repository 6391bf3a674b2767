-- Adds the Collatz stopping times of the next 1,000 integers in one transaction,
-- and prints how many are done. SQLite's own journal makes any crash safe.
CREATE TABLE IF NOT EXISTS stopping_times (start INTEGER PRIMARY KEY, step_count INTEGER NOT NULL);

WITH RECURSIVE
  done (count) AS (SELECT coalesce(max(start), 0) FROM stopping_times),
  starts (start) AS (
    SELECT count + 1 FROM done WHERE count < @total
    UNION ALL
    SELECT start + 1 FROM starts WHERE start % 1000 != 0 AND start < @total),
  trajectories (start, value, step_count) AS (
    SELECT start, start, 0 FROM starts
    UNION ALL
    SELECT start, iif(value % 2, 3 * value + 1, value / 2), step_count + 1 FROM trajectories WHERE value > 1)
INSERT INTO stopping_times SELECT start, step_count FROM trajectories WHERE value = 1 ORDER BY start;

SELECT max(start) FROM stopping_times;
