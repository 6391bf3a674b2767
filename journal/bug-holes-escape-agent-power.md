# Reading the holes of a sparse output waited for no power

**Found by** [a review of the inputs](leads-inputs.md).

**How it showed.** A download that resumes at the end of a sparse file makes its holder hash the whole file, up to 1 TiB, and send nothing. No limiter saw that work, so each such read could take a core beyond the agent's allowance (P2).

**Cause.** The limiter of the agent's CPU time is asked for each chunk that is read from disk. A hole reads none.

**Fix.** A hole asks it too, so it costs what stored data costs. The work itself cannot be avoided: SHA-256 has no shortcut for zeros, and storing the digest would make every capture hash them.
It ends when the reader disconnects.

**Test.** `TestReadingHolesWaitsForCPUTime`.
