package quality

type taskKey struct{ tenant, requestID string }

// disjointSets maps a key to another of its set. The root of a set has no entry.
type disjointSets map[taskKey]taskKey

func (s disjointSets) findRoot(key taskKey) taskKey {
	parent, hasParent := s[key]
	if !hasParent {
		return key
	}
	s[key] = s.findRoot(parent)
	return s[key]
}

func (s disjointSets) mergeSets(a, b taskKey) {
	if a, b = s.findRoot(a), s.findRoot(b); a != b {
		s[a] = b
	}
}

// addPipelines counts the work of the members of groups. A pipeline is a set of tasks
// that dependencies connect, and its work is useful only if all of them finished in time.
func (c *Counter) addPipelines() {
	sets := disjointSets{}
	for _, task := range c.members {
		for _, requestID := range task.Dependencies {
			sets.mergeSets(taskKey{task.Tenant, task.RequestID}, taskKey{task.Tenant, requestID})
		}
	}
	stages := map[taskKey]Tally{}
	for _, task := range c.members {
		root := sets.findRoot(taskKey{task.Tenant, task.RequestID})
		tally := stages[root]
		tally.Add(task.IsFinishedInTime, 1)
		stages[root] = tally
	}
	for _, task := range c.members {
		tally := stages[sets.findRoot(taskKey{task.Tenant, task.RequestID})]
		c.addWork(&task, tally.HeldWeight == tally.Weight)
	}
	for _, tally := range stages {
		if tally.Count > 1 {
			c.completePipelines.Add(tally.HeldWeight == tally.Weight, 1)
		}
	}
	c.members = nil
}
