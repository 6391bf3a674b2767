# Doubtful telemetry only lowers limits

**Problem.** Three bugs had one cause: the ledger either trusted an entry wholly or ignored it wholly.

- A safety share of `null`, which is how JavaScript writes a failed reading, became 0, and a task of 1,950 W ran on a cell of 2,000 W.
- An entry with a wrong platform was refused, and [hid its cut](bug-refused-entry-hides-cut.md).
- A [replaced publisher](bug-former-publisher-takes-cell.md) could take a cell back, lift its successor's cut, and lock the successor out.

**Decision.** Where the ledger cannot know which value is right, the stricter one holds.

| Case | Rule | Rejected |
| --- | --- | --- |
| A missing share | The servers keep the previous one, for every publisher. The example adapter also stops a cell whose share is `null`, since it may have no previous one. | `optional` fields would tell 0 from a missing value, but break the source of every Go adapter. |
| A wrong platform | The bound publisher's entry lowers the limits, and is still refused. It keeps the old sequence; a first version did not, so a corrected entry was dropped silently. | A correction in the adapter had failed before. |
| Several publishers | Each one's last publication is a ceiling until it expires, and each may publish again. | Three earlier rules chose a winner, by order or by tenure. Each failed, because the same sequence of publications occurs with the roles swapped. |

A ceiling is one value, the lowest limit within its validity. Merging whole forecasts would let a record grow with each publication.

**Cost.** A wrong publisher's low limit now holds for its validity, or until an operator publishes. That costs work and no promise. A share cannot
return to exactly 0. A cell that an adapter stops with limits of zero keeps its share, and so raises `safety_alarm`.
