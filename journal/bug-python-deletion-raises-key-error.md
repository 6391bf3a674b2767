# The Python client raised KeyError for a deletion on an earlier server

**Found by.** An independent test of the clients, on a cluster of 0.4.0.

**How it showed.** `delete_artifact` raised `KeyError('generation')`.

**Cause.** It required a field that JSON omits if it is 0, and that 0.4.0 lacks.

**Fix.** The field defaults to 0, so such a server refuses the request, and the `UmbraError` names its release as the cause. So does that of `retire_cell`. The client keeps no code for earlier servers.

**Test.** `test_deletion_on_an_earlier_server_names_the_cause`.
