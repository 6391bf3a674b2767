# Task files were misread without a message

**Found by** an independent test of the clients.

**How it showed.** A `//` comment in JSON became an argument. In YAML an empty list item became a task, `null` became text, `! grep` lost its negation, and `{A:1}` set the variable `A:1`. `--input` removed a dependency, and an input with a task and an artifact lost the artifact.

**Cause.** Invalid JSON was read again as YAML, the reader took each node's text without its tag, and artifacts share a list with task inputs.

**Fix.** Each ambiguous form is refused with its line; `null` as the value of a key is empty, as in JSON. `--input` and `--input-task` each replace only their own kind. The fallback to YAML stays, since trailing commas and flow mappings need it. The parser discards the tag `!`, so the check reads the source at the node's position. A second test found that the first checks missed a comment after a `#` line or an unquoted key, and a `!` on the line after its anchor.

**Test.** `TestTextThatWouldBeMisreadIsRefused`, `TestNullAndQuotedTagsAreReadAsInJSON`, `TestArtifactFlagKeepsTaskInputs`.
