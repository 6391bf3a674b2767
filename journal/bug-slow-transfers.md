# Transfers failed on a slow link, or took quadratic time

**Found by** an independent test of the clients.

**How it showed.** Uploads failed at 500 kb/s, and Python's `submit_many` at 1 Mb/s. Python needed minutes for 10,000 small outputs.

**Cause.** A part of 2 MiB, or 16 batches, took longer than a fixed timeout. Python made one call for each output, and the server listed all outputs for each call.

**Fix.** Parts start at 32 KiB, and adapt to take 2 s; a fast link pays three more round trips. A batch's timeout grows with the bytes in flight, so a large Python submission leaves a paused server after up to 17 s instead of 2 s. One call reads up to 10,000 outputs, in sequence.

**Test.** `TestUploadShrinksItsPartsOnASlowLink`, `test_timeouts_and_parts_suit_a_slow_link`, `test_outputs_of_a_long_request_id_share_one_stream`.
