# One agent could use up all platform names

**Found by** [a review of the inputs](leads-inputs.md).

**How it showed.** An enrolled agent could name any number of new platforms. At 40,000 the directory refused every further one, whoever asked.

**Cause.** A certificate names an agent's cells, but not their platforms, and nothing counted who had added a platform.

**Fix.** Before it adds a platform for an agent, a server appends the name to the setting `added-platforms/agent/NAME` on shard 0. The list holds one name for each cell of the certificate and 8 more,
which leaves room for a mistyped `--platform`. A retired platform leaves the list. A name that is merely absent from the directory stays, or concurrent calls would each find room.
An operator's `add-platform` is never counted.

A bound for each call would not have held, since calls can be repeated. A platform in the certificate would have changed the documented join.
A hardware node or a publisher has no such bound: it names no cells in advance, one of them may publish the whole fleet, and it is trusted with the limits of every cell that has no publisher.

**Cost.** One more commit on shard 0 for each platform that an agent adds.

**Test.** `TestAgentAddsABoundedNumberOfPlatforms`.
