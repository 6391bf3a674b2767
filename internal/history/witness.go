package history

import "fmt"

// witnessItem is one commit as one watcher got it. Two watchers that agree on
// Previous and Digest at every sequence saw the same commits in the same order.
type witnessItem struct {
	Server                     string
	Shard                      uint32
	Previous, Sequence, Digest uint64
}

func (c *checker) splitWitness(witness *Witness) error {
	if witness == nil {
		return nil
	}
	if len(witness.Sequences) != len(witness.Digests) {
		return fmt.Errorf("a witness has %d sequences and %d digests", len(witness.Sequences), len(witness.Digests))
	}
	previous := witness.Previous
	for index, sequence := range witness.Sequences {
		if sequence <= previous {
			c.findings.add(RuleConflictingWatchers, c.lastCommits[witness.Shard].Received, formatShard(witness.Shard),
				"the watcher of %s got sequence %d after sequence %d", witness.Server, sequence, previous)
		}
		c.coverage.WitnessedCommits++
		c.witnesses.add(sequence, &witnessItem{witness.Server, witness.Shard, previous, sequence, witness.Digests[index]})
		previous = sequence
	}
	return nil
}

func (c *checker) checkWitnesses(items []*witnessItem) {
	firstItems := map[Position]*witnessItem{}
	for _, item := range items {
		key := Position{Shard: item.Shard, Sequence: item.Sequence}
		if first := firstItems[key]; first == nil {
			firstItems[key] = item
		} else if first.Previous != item.Previous || first.Digest != item.Digest {
			c.findings.add(RuleConflictingWatchers, c.run.End.Time, formatShard(item.Shard),
				"sequence %d: %s sent digest %x after sequence %d, but %s sent digest %x after sequence %d",
				item.Sequence, first.Server, first.Digest, first.Previous, item.Server, item.Digest, item.Previous)
		}
	}
}
