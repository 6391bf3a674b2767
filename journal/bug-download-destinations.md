# Downloads went to the wrong file, or to none

**Found by** independent tests of the clients and of limits.

**How it showed.** `artifact download --output results/` wrote `results/results`, and a FIFO was replaced. A group's download failed for an ID of 30 CJK characters. Python returned `{}` for a misspelled group, and `/v1/output` ignored `offset=4;`.

**Cause.** The destination was split with `Dir` and `Base`, an escaped ID can exceed 255 bytes, and `URL.Query` discards malformed pairs.

**Fix.** A directory gets the artifact's name, and only a regular file is replaced. A long directory name is cut, and ends in the ID's digest. No match is `not_found`, and a malformed, unknown or repeated parameter is refused.

**Test.** `testDownloadDestination`, `testLongRequestID`, `TestDownloadRefusesAParameterThatItWouldIgnore`, `test_outputs_of_a_long_request_id_share_one_stream`.
