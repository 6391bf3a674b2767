package sandbox

import (
	"encoding/binary"
	"log"
	"net"
	"os"
	"os/signal"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/kobalt-orbital/umbra/internal/driver/cgroup"
)

// Any binary that can start a sandbox must also be able to supervise one, so the
// switch is here and not in main. That also keeps every job's goroutines off the main thread.
func init() {
	var err error
	switch {
	case os.Args[0] == supervisorName && len(os.Args) == 1:
		err = runSupervisor()
	case len(os.Args) > 2 && os.Args[1] == guestName && os.Getpid() == 1:
		err = runGuest(os.Args[2:])
	default:
		return
	}
	if err != nil {
		log.Fatal(err)
	}
	os.Exit(0)
}

// supervisor is the process that runs the jobs of one agent.
type supervisor struct {
	reaper *reaper
	// polledWatcher has the jobs without a cgroup, and cgroupWatcher the others.
	polledWatcher, cgroupWatcher *activityWatcher

	mutex sync.Mutex
	jobs  map[uint64]*job
	// parent is nil until a job needs it.
	parent *cgroup.Parent
}

// runSupervisor returns once the connection has closed, and every job is gone.
func runSupervisor() error {
	// Handled signals are reset by exec, whereas a job would inherit ignored ones.
	signal.Notify(make(chan os.Signal, 1))
	socket, err := convertSocket(os.NewFile(connectionDescriptor, "connection"))
	if err != nil {
		return err
	}
	s := &supervisor{
		reaper: startReaper(), jobs: map[uint64]*job{},
		polledWatcher: startActivityWatcher(memoryCheckInterval, countHostMemoryKills), cgroupWatcher: startActivityWatcher(storageCheckInterval, nil),
	}
	s.serveConnection(socket)
	if s.parent != nil {
		return s.parent.Remove()
	}
	return nil
}

func (s *supervisor) serveConnection(socket *net.UnixConn) {
	var running sync.WaitGroup
	defer running.Wait()
	renewalBytes := binary.Size(leaseRenewal{})
	message, rights := make([]byte, maxRenewalCount*renewalBytes), unix.UnixRights(make([]int, sandboxFileCount)...)
	for {
		byteCount, rightsBytes, _, _, err := socket.ReadMsgUnix(message, rights)
		if err != nil || byteCount == 0 {
			return
		}
		if files := parseFiles(rights[:rightsBytes]); len(files) == sandboxFileCount {
			running.Go(func() { s.runJob(files[0], [3]*os.File(files[1:])) })
		} else {
			closeFiles(files) // The kernel has dropped the others, for lack of descriptors.
		}
		renewals := make([]leaseRenewal, byteCount/renewalBytes)
		_, _ = binary.Decode(message, binary.NativeEndian, renewals) // fails only for a short message
		s.renewLeases(renewals)
	}
}

func parseFiles(rights []byte) (files []*os.File) {
	messages, _ := unix.ParseSocketControlMessage(rights) // The kernel has built them.
	for _, message := range messages {
		descriptors, _ := unix.ParseUnixRights(&message)
		for _, descriptor := range descriptors {
			files = append(files, os.NewFile(uintptr(descriptor), "received"))
		}
	}
	return files
}

func closeFiles(files []*os.File) {
	for _, file := range files {
		file.Close()
	}
}

func (s *supervisor) renewLeases(renewals []leaseRenewal) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, renewal := range renewals {
		if j := s.jobs[renewal.SandboxID]; j != nil {
			j.watchdog.renewLease(renewal.Lease)
		}
	}
}

func (s *supervisor) addJob(j *job) (remove func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.jobs[j.setup.SandboxID] = j
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.jobs, j.setup.SandboxID)
	}
}

func (s *supervisor) countJobs() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.jobs)
}

func (s *supervisor) getCgroupParent(delegated cgroup.Paths) (_ *cgroup.Parent, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.parent == nil {
		go cgroup.RemoveAbandoned(delegated)
		s.parent, err = cgroup.CreateParent(delegated)
	}
	return s.parent, err
}
