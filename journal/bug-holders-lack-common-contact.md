# A result was never acknowledged, since its holders had no contact in common with its cell

**Found by** an independent tester. Release 0.4.0 has it too.

**How it showed.** A platform had its ground link and its crosslink in alternation. One other platform's crosslink was up with its own in every orbit, and two only in between. Four results were still being stored after seven orbits.

**Cause.** A holder was chosen by whether its crosslink is up *now*. The sender reports its failed copies during its ground contact, so each replacement was again a platform that it could never reach.

**Fix.** `computeCrosslinkCost` compares the two plans. It prefers a platform that is up when the sender's crosslink next is, and then one that shares any of its next eight contacts.

**Test.** `TestCopiesGoToAPlatformWhoseCrosslinkIsUpWithTheSenders`. In the tester's script, the results are now acknowledged at the next ground contact.
