# A download omitted empty output directories

**Found by** a [review of leads about inputs](leads-inputs.md).

**Symptom.** A consumer task saw an empty output directory, but a download of the same outputs lacked it.

**Cause.** `ListOutputs` listed only files.

**Fix.** With `include_empty_directories`, it also lists each empty directory, with a name that ends in `/`. The command line and the Python client set the field for every download, and so does the Go client's
`ListOutputsWithDirectories`. It is not the API's default, because a released client would write a listed directory as a file.

**Cost.** One API field, and one more round trip to the holder for each page. A server of an earlier release lists no directory, and a holder of one [needs a second connection](bug-old-holder-hides-empty-directories.md).

**Tests.** The `download` case of `TestConsumerSeesEmptyOutputDirectories`, and `test_download_creates_empty_directories` of the Python client.
