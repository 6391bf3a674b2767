# The listing of a large state exhausted a server, and could not be received

**Found by** independent tests of the guards and of checkpoints.

**Symptom.** One `ListOutputs` of 60,000 long paths took a server to 1.5 GiB. With over 64 MiB of paths, `umbra task outputs --state` failed.

**Cause.** The holder and the server each collected every path, the server several times, and the call had no pages.

**Fix.** The holder streams its paths. The server keeps only the requested names or at most 64 MiB of the first ones, and builds four large lists at a time. Both clients ask for pages with `after_name`, and the Go client bounds the names in one `ReadOutputs`.

**Cost.** A call without `after_name` is refused above 64 MiB, since a caller that knows no pages would take one for the whole list. The holder sends the whole listing for each page.

**Test.** `server.TestStateWhoseNamesExceedAMessageIsListedInPages`, and `test_output_pages.py` for Python.
