# A server of 0.1.0 dropped fields of a request

**Found by** independent tests of the clients and of upgrades.

**How it showed.** `task cancel --group` cancelled all of a tenant's tasks, a pipeline ran without its dependencies, and `cluster policy --platform-loss-mtbf` succeeded and set nothing. The Python client could not submit at all.

**Cause.** Protobuf skips an unknown field, and only upgraded servers refused the new ones. An upgraded follower also forwarded a policy to an old leader unchecked. JSON has the opposite rule, and Python sent new fields even when unset.

**Fix.** The Go client asks for a server's release before it sends such a field (`client/release.go`), at the cost of one call for each connection. `UpdatePolicy` refuses the new fields until every server is upgraded. Python omits unset fields.

**Test.** `TestServerOfTheFirstReleaseGetsNoFieldThatItWouldIgnore`, `TestPolicyThatAnOldLeaderWouldDropIsRefused`, `test_calls_without_new_features_suit_a_server_of_the_first_release`.
