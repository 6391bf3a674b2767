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

// sumTree is an ordered map from keys to amounts that sums any prefix. It is a
// treap whose priorities are hashes of the keys, so its shape depends only on its keys.
type sumTree struct{ root *treeNode }

type treeNode struct {
	key         int64
	left, right *treeNode
	// sum covers the node and its descendants.
	value, sum Amount
	// removed sums what Queue.Remove has taken from value.
	removed Amount
}

func (n *treeNode) getPriority() uint64 {
	hash := uint64(n.key) * 0x9e3779b97f4a7c15
	return (hash ^ hash>>32) * 0xd6e8feb86659fd93
}

func (n *treeNode) getSum() Amount {
	if n == nil {
		return Amount{}
	}
	return n.sum
}

func (n *treeNode) updateSum() *treeNode {
	n.sum = n.value.Plus(n.left.getSum()).Plus(n.right.getSum())
	return n
}

// add changes the value of key by delta. It returns the key's node, which leaves the tree if its value becomes zero.
func (t *sumTree) add(key int64, delta Amount) *treeNode {
	link := &t.root
	for *link != nil && (*link).key != key {
		link = (*link).descend(key, delta)
	}
	node := *link
	if node == nil {
		node = &treeNode{key: key, value: delta}
		t.root = insertNode(t.root, node)
		return node
	}
	node.value, node.sum = node.value.Plus(delta), node.sum.Plus(delta)
	if node.value == (Amount{}) {
		*link = mergeTrees(node.left, node.right)
		node.left, node.right = nil, nil
	}
	return node
}

// descend adds delta to the node's sum, and returns its link toward key.
func (n *treeNode) descend(key int64, delta Amount) **treeNode {
	n.sum = n.sum.Plus(delta)
	if key < n.key {
		return &n.left
	}
	return &n.right
}

// insertNode returns root with node. The sums on the path to the node's key already include its value.
func insertNode(root, node *treeNode) *treeNode {
	link, priority := &root, node.getPriority()
	for *link != nil && (*link).getPriority() > priority {
		link = (*link).descend(node.key, Amount{})
	}
	node.left, node.right = splitTree(*link, node.key)
	*link = node.updateSum()
	return root
}

// splitTree returns the nodes with keys up to key, and the others.
func splitTree(root *treeNode, key int64) (low, high *treeNode) {
	if root == nil {
		return nil, nil
	}
	if root.key <= key {
		root.right, high = splitTree(root.right, key)
		return root.updateSum(), high
	}
	low, root.left = splitTree(root.left, key)
	return low, root.updateSum()
}

func mergeTrees(low, high *treeNode) *treeNode {
	switch {
	case low == nil:
		return high
	case high == nil:
		return low
	case low.getPriority() > high.getPriority():
		low.right = mergeTrees(low.right, high)
		return low.updateSum()
	}
	high.left = mergeTrees(low, high.left)
	return high.updateSum()
}

// sumThrough returns the sum of the values whose keys are at most key.
func (t *sumTree) sumThrough(key int64) (sum Amount) {
	for node := t.root; node != nil; {
		if node.key <= key {
			// This reads only the nodes on the path.
			sum = sum.Plus(node.sum).Minus(node.right.getSum())
			node = node.right
		} else {
			node = node.left
		}
	}
	return sum
}
