# Congestion costs time: one queue of transfers for each cell

## Question for a machine of 32 cores

Does the unchanged build play runs C and A on 640 cells with every promise held and no healthy cell fenced? C is four hours of the mission at 15 times
its speed, with links 100 times as fast as scaled. A has the links as scaled, with backplanes of 750 kb/s. Six shared cores could not answer that: with 128 cells, the agents spent 20 to 98 s a second waiting for a core.
