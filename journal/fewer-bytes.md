# Fewer bytes: compress with the time that a stream would wait

**Problem.** At the customer's sizes the first copies of all jobs need about all of the fleet's backplanes. Every earlier
measurement used synthetic state, which is random, so nothing was known about what real states allow.

## Each technique alone

The experiment, with the designs that lost, is in d5624c1. Its `bench/statebytes/generate.py` writes seven states with SQLite, NumPy and the photographs of scikit-image. The database, the
log and the document hold rows of the Alibaba trace. The weights are normally distributed, not trained.
`go run -C bench ./statebytes DIRECTORY` gives the share of the bytes that is sent, and the rate of one core of a shared machine.

| State | MB | S2 | Zstandard 1 | Zstandard 3 | Delta, fixed chunks | Delta, content-defined | Given a sibling job |
| --- | --- | --- | --- | --- | --- | --- | --- |
| SQLite with an index | 27 | 0.48 (475 MB/s) | 0.36 (126) | 0.35 (127) | 0.92 | 0.96 | 1.00 |
| JSON document, written anew | 25 | 0.38 (507) | 0.22 (151) | 0.21 (84) | 0.77 | 0.09 | 1.00 |
| Log | 21 | 0.30 (896) | 0.17 (290) | 0.18 (153) | 0.09 | 0.09 | 1.00 |
| Raw images | 12 | 0.73 (557) | 0.62 (140) | 0.56 (55) | 0.03 | 0.03 | 1.00 |
| PNG images | 5 | 1.00 (20,625) | 1.00 (2,388) | 1.00 (1,415) | 0.02 | 0.02 | 1.00 |
| float64 grid | 34 | 1.00 (10,784) | 1.00 (2,341) | 1.00 (1,978) | 1.00 | 1.00 | 1.00 |
| float32 weights, seven of eight layers frozen | 34 | 1.00 (10,080) | 1.00 (2,181) | 1.00 (1,357) | 0.13 | 0.13 | 0.13 |

| Technique | Verdict |
| --- | --- |
| Compression | Kept. It helps four states of seven, on first copies and deltas alike, and S2 skips the others at the speed of memory. |
| Content-defined chunks | Not built. They gain on one state, where compression alone leaves 0.17. Their boundaries need a serial pass over each changed file, inside the pause, and a restore could no longer patch a file in place. |
| Reed-Solomon 4+2 | Not built. It encodes 2 to 9 GB/s into 1.5 times the bytes. Shards on other platforms then cross 3 backplanes a byte, as a chain does, and the source's link carries 1.5 times as much. No cell would hold a whole copy, so every move would be cold. It would save storage, which is not the limit. |
| A tenant's other objects | Not built. Only data that the jobs were given is common, and the input cache serves that. It would need reference counts across objects. |

## Choosing the encoding

No fixed choice is right. Zstandard on eight cores yields less than a plain 10 Gb/s link, and S2 on a slow link wastes a third.
So each stream compares its time spent waiting with its time spent encoding, every eight frames, and moves one step among
none, S2 and Zstandard.

The first design gave each stream a budget that waiting filled, and chose frame by frame. In the model of
`TestCompressorKeepsLinkBusyAndChoosesStrongestAffordableEncoding` it mixed in Zstandard frames that the link had to wait for:
1.44 times the plain rate at 100 MB/s, where S2 alone gives 2.08, and 0.86 at 450 MB/s. The steps give at least 2 and 0.95. They lose at
200 MB/s a stream (1.24 against 1.55 for S2), where they alternate. A large transfer therefore has eight streams, not four.

Only the wire is compressed, so the stored formats are unchanged. The receiver charges its limiter for the plain size, which keeps
the bound on its heat, and refunds the difference.

Support is announced in the `Hello`. The `Offer` looked natural, but a hop of 0.1.0 forwards it with its unknown fields, and would have
been sent frames that it cannot read.
