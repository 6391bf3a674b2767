package commit

import "github.com/kobalt-orbital/umbra/internal/ledger"

// CellQueue is a first-in, first-out queue of cell names without duplicates.
type CellQueue struct {
	names    []string
	isQueued map[string]bool
}

// IsEmpty reports whether no cell is queued.
func (q *CellQueue) IsEmpty() bool { return len(q.names) == 0 }

// Push appends the name unless it is queued.
func (q *CellQueue) Push(name string) {
	if q.isQueued == nil {
		q.isQueued = map[string]bool{}
	}
	if !q.isQueued[name] {
		q.isQueued[name] = true
		q.names = append(q.names, name)
	}
}

func (q *CellQueue) pop() string {
	name := q.names[0]
	q.names = q.names[1:]
	delete(q.isQueued, name)
	return name
}

// ServeCells calls serve for the first cell of queue, and for further ones while the cost limit allows.
func (c *Committer) ServeCells(now int64, queue *CellQueue, serve func(int64, *ledger.Cell)) {
	for !queue.IsEmpty() {
		if cell := c.state.Cell(queue.pop()); cell != nil {
			serve(now, cell)
		}
		c.AddCost(1)
		if !c.IsWithinCostLimit() {
			return
		}
	}
}
