package simulation

import (
	"maps"
	"time"

	"github.com/kobalt-orbital/umbra/internal/consensus"
	"github.com/kobalt-orbital/umbra/internal/harness/simulation/world"
)

// storage is everything that a server keeps across a restart.
type storage struct {
	disk *world.Disk
	// images holds the last flush of each group's state machine.
	images map[consensus.GroupID]image
}

// image is the immutable state of a state machine at a position.
type image struct {
	position consensus.Position
	state    any
}

func newStorage(w *world.World) storage {
	return storage{disk: world.NewDisk(w), images: map[consensus.GroupID]image{}}
}

func (s storage) clone() storage { return storage{disk: s.disk.Clone(), images: maps.Clone(s.images)} }

// server is a machine that runs one process at a time.
type server struct {
	cluster *cluster
	name    string
	storage storage
	backups []storage
	// isDamaged is set from a loss of stored data until every replica is active again.
	isDamaged        bool
	clockOffset      time.Duration
	diskStalledUntil time.Duration
	isRecoveryForced bool
	// hasAbandonedHistory is set while the stored image is of a history that a forced recovery has replaced.
	hasAbandonedHistory bool

	process  *world.Process
	replicas []*replica // by group
}

func (s *server) start() {
	if s.process.IsAlive() {
		return
	}
	c := s.cluster
	s.storage.disk.Restart()
	s.process, s.replicas = c.StartProcess(s.dispatchOutput), nil
	for _, group := range c.groups {
		replica, err := openReplica(s, group)
		if err != nil {
			// As under a supervisor: the process exits, and is started again.
			if !s.storage.disk.IsFull {
				c.Failf("%s cannot start: %v", s.name, err)
			}
			s.process.Kill()
			c.Schedule(time.Second, s.start)
			return
		}
		s.replicas = append(s.replicas, replica)
	}
	for _, replica := range s.replicas {
		replica.machine = c.workload.openMachine(replica)
	}
	s.process.Repeat(c.tickInterval, func() {
		for _, replica := range s.replicas {
			replica.Tick()
		}
	})
}

func (s *server) dispatchOutput() {
	for _, replica := range s.replicas {
		replica.dispatchOutput()
	}
}

// crash kills the process, possibly in the middle of a write. Without a power loss
// the kernel keeps unsynced writes, and resets the connections.
func (s *server) crash(isPowerLost bool) {
	c := s.cluster
	if s.process.IsAlive() {
		s.process.Kill()
		s.storage.disk.FailAfter(c.Random.IntN(8))
		for _, replica := range s.replicas {
			if replica.write != nil {
				replica.write.Execute()
				_ = replica.write.RemoveObsoleteSegments() // The crash may interrupt it.
			}
			replica.machine.crash(isPowerLost)
		}
		for _, peer := range c.servers {
			if peer != s && !isPowerLost {
				c.network.SendPacket(s.name, peer.name, func() { peer.reportPeerDown(s.name) })
			}
		}
	}
	if isPowerLost {
		s.storage.disk.LosePower()
	}
}

func (s *server) reportPeerDown(name string) {
	s.process.Run(func() {
		for _, replica := range s.replicas {
			replica.ReportPeerDown(name)
		}
	})
}

// drawSyncDelay returns how long a sync that starts now takes.
func (s *server) drawSyncDelay() time.Duration {
	c := s.cluster
	return max(0, s.diskStalledUntil-c.Now()) + c.DrawDuration(c.syncLatency/2, 2*c.syncLatency)
}

// hasUnrepairedDamage reports whether the server may still lack data that it once acknowledged.
func (s *server) hasUnrepairedDamage() bool {
	if s.isDamaged && s.process.IsAlive() {
		s.isDamaged = false
		for _, replica := range s.replicas {
			s.isDamaged = s.isDamaged || replica.Status().RecoveryState != consensus.RecoveryActive
		}
	}
	return s.isDamaged
}
