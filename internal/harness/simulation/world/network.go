package world

import "time"

// Conditions are the faults that affect every packet.
type Conditions struct {
	LossPercent      int
	DuplicatePercent int
	// DelayPercent of the packets take up to MaxDelay longer, which reorders them.
	DelayPercent int
	MaxDelay     time.Duration
}

// Network carries packets and streams between named hosts.
type Network struct {
	world *World
	// Latency is the least one-way delay. Each packet takes up to a quarter more.
	Latency    time.Duration
	Conditions Conditions
	// FindHops returns the links between two hosts, in order.
	FindHops func(from, to string) []Hop
	// blocks counts the faults that cut each direction.
	blocks map[[2]string]int
}

// NewNetwork returns a network without faults.
func NewNetwork(world *World, latency time.Duration) *Network {
	return &Network{world: world, Latency: latency, blocks: map[[2]string]int{}, FindHops: func(_, _ string) []Hop { return nil }}
}

// Block drops what from sends to to, until the returned function is called.
func (n *Network) Block(from, to string) (unblock func()) {
	n.blocks[[2]string{from, to}]++
	return func() {
		n.blocks[[2]string{from, to}]--
		if n.blocks[[2]string{from, to}] == 0 {
			delete(n.blocks, [2]string{from, to})
		}
	}
}

// IsBlocked reports whether packets from from to to are dropped.
func (n *Network) IsBlocked(from, to string) bool {
	return len(n.blocks) > 0 && n.blocks[[2]string{from, to}] > 0
}

func (n *Network) drawDelay() time.Duration {
	delay := n.world.DrawDuration(n.Latency, n.Latency+n.Latency/4)
	if n.world.DrawPercent(n.Conditions.DelayPercent) {
		delay += n.world.DrawDuration(0, n.Conditions.MaxDelay)
	}
	return delay
}

// SendPacket calls deliver zero, one or more times, in any order with other packets.
// A delayed packet may reach a later process on the same host.
func (n *Network) SendPacket(from, to string, deliver func()) {
	if n.IsBlocked(from, to) || n.world.DrawPercent(n.Conditions.LossPercent) {
		return
	}
	linkDelay, isLost := n.CrossLinks(from, to, packetBytes)
	if isLost {
		return
	}
	n.world.Schedule(linkDelay+n.drawDelay(), deliver)
	if n.world.DrawPercent(n.Conditions.DuplicatePercent) {
		n.world.Schedule(linkDelay+n.drawDelay()+n.world.DrawDuration(0, n.Conditions.MaxDelay), deliver)
	}
}

// Stream is one direction of a connection. It delivers a prefix of what was sent,
// in order, as TCP does: loss only delays it, and a partition in either direction
// silences the connection for good.
type Stream struct {
	network        *Network
	from, to       string
	lastDeliveryAt time.Duration
	isBroken       *bool // shared with the other direction
}

// Connect returns the two directions of a connection.
func (n *Network) Connect(client, server string) (upstream, downstream *Stream) {
	isBroken := new(bool)
	return &Stream{network: n, from: client, to: server, isBroken: isBroken}, &Stream{network: n, from: server, to: client, isBroken: isBroken}
}

// Send calls deliver at most once, after everything sent before.
func (s *Stream) Send(deliver func()) { s.SendBytes(0, deliver) }

// SendBytes is Send for a message of byteCount bytes.
func (s *Stream) SendBytes(byteCount int, deliver func()) {
	const retransmissionTimeout = 200 * time.Millisecond
	network, world := s.network, s.network.world
	*s.isBroken = *s.isBroken || network.IsBlocked(s.from, s.to) || network.IsBlocked(s.to, s.from)
	if *s.isBroken {
		return
	}
	delay, isLost := network.CrossLinks(s.from, s.to, int64(packetBytes+byteCount))
	delay += network.drawDelay()
	if world.DrawPercent(network.Conditions.LossPercent) || isLost {
		delay += retransmissionTimeout
	}
	s.lastDeliveryAt = max(s.lastDeliveryAt, world.now+delay)
	world.Schedule(s.lastDeliveryAt-world.now, deliver)
}
