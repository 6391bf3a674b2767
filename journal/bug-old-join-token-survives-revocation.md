# A revocation spared a join token of an earlier release

**Found by.** An independent test of upgrades.

**How it showed.** A join token from before an upgrade admitted its node after `revoke-node` on the upgraded cluster.

**Cause.** Such a token has no revision, and may have been created to readmit the node, so its first use always passed.

**Fix.** That exception ends with version 3 of the directory, from which every server puts the revision in its tokens. The cost is that an earlier token that
was meant to readmit a node must be created again. A refusal during the upgrade would gain nothing, because an earlier server accepts the token.

**Test.** `TestJoinTokenWithoutRevisionReadmitsOnlyDuringAnUpgrade`.
