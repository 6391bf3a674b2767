# A full shard after the new lifecycle, sessions and quotas

`umbra bench --eclipse --duration 12s` offers 20,000 requests/s to 4,000 full cells. The two commits ran alternately, on 32 idle cores of an AMD EPYC.

| | a41727b4 | db331a02 |
| --- | --- | --- |
| Decision p99, ms | 192, 22, 27 | 27, 32, 34 |
| Goodput | 0.944, 0.946, 0.946 | 0.927, 0.934, 0.943 |
| Reserved share of the budget | 0.947, 0.948, 0.947 | 0.949, 0.945, 0.948 |
| Violations | 0 | 0 |

The p99 stays below its target of 50 ms. Goodput is lower by 0.011 on average, although as much power is reserved, and the
evaluator's `wave` differs by only 0.002. The cause is not known. The changes were not measured one at a time.
