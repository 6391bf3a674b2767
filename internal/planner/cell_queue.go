package planner

// cellQueue is a first-in, first-out queue of cell names without duplicates.
type cellQueue struct {
	names    []string
	isQueued map[string]bool
}

func (q *cellQueue) isEmpty() bool { return len(q.names) == 0 }

func (q *cellQueue) push(name string) {
	if q.isQueued == nil {
		q.isQueued = map[string]bool{}
	}
	if !q.isQueued[name] {
		q.isQueued[name], q.names = true, append(q.names, name)
	}
}

func (q *cellQueue) pop() string {
	name := q.names[0]
	q.names = q.names[1:]
	delete(q.isQueued, name)
	return name
}
