package fluid

// Queue sums the requests that wait, in the order of their keys and then of their arrival.
type Queue struct{ tree sumTree }

// Position is where a request is in a Queue.
type Position struct {
	node *treeNode
	// preceding sums the earlier arrivals with the same key, including those that have left.
	preceding Amount
}

// Add appends a request, whose power is positive.
func (q *Queue) Add(key int64, request Amount) Position {
	node := q.tree.add(key, request)
	return Position{node, node.value.Plus(node.removed).Minus(request)}
}

// Remove deletes the request that Add put at position.
func (q *Queue) Remove(position Position, request Amount) {
	node := q.tree.add(position.node.key, Amount{}.Minus(request))
	node.removed = node.removed.Plus(request)
}

// Sum returns the sum of all requests.
func (q *Queue) Sum() Amount { return q.tree.root.getSum() }

// SumThrough returns the requests that a new one with key would follow.
func (q *Queue) SumThrough(key int64) Amount { return q.tree.sumThrough(key) }

// SumBefore returns the requests that precede the one at position. It is exact if requests with one key leave in order.
func (q *Queue) SumBefore(position Position) Amount {
	node := position.node
	preceding := position.preceding.Minus(node.removed)
	return q.tree.sumThrough(node.key - 1).Plus(Amount{max(0, preceding.Power), max(0, preceding.Work)})
}
