# The adapter ignored a missing file

**Found by** an independent test of the operator's tools.

**Symptom.** When its file was deleted, or its directory became inaccessible, the example adapter logged nothing and confirmed the last limits for up to `--validity`. An invalid file stopped every cell after 1 s.

**Cause.** `pollFile` took an error of `Stat` for an unchanged file.

**Fix.** That error makes the file unreadable, like any other. An adapter that knows no cell yet only logs it, so that a wrong `--file` does not make the cells of another publisher sense 0 W.

**Cost.** A writer that deletes the file, and creates it over 1 s later, stops the cells meanwhile.

**Tests.** `TestMissingFileStopsEveryCellUntilItReturns` and `TestFileThatWasNeverReadableYieldsNoVersion`.
