package sandbox

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// supervisorIdleTimeout is for how long a supervisor stays without a sandbox.
const supervisorIdleTimeout = 10 * time.Second

// sharedConnection serves every sandbox of this process.
var sharedConnection connection

// connection starts a supervisor when one is needed, and renews the leases of its sandboxes. It is safe for concurrent use.
type connection struct {
	mutex sync.Mutex
	// socket is nil without a supervisor.
	socket        *net.UnixConn
	supervisor    *supervisorProcess
	lastSandboxID uint64
	// leases holds the Spec.GetLeaseExpiry of each sandbox.
	leases    map[uint64]func() time.Time
	idleSince time.Time
}

func createSocketPair(kind int) (local, remote *os.File, err error) {
	descriptors, err := unix.Socketpair(unix.AF_UNIX, kind|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, 0)
	if err != nil {
		return nil, nil, os.NewSyscallError("socketpair", err)
	}
	return os.NewFile(uintptr(descriptors[0]), "control"), os.NewFile(uintptr(descriptors[1]), "control"), nil
}

// convertSocket closes file.
func convertSocket(file *os.File) (*net.UnixConn, error) {
	defer file.Close()
	converted, err := net.FileConn(file)
	socket, _ := converted.(*net.UnixConn)
	return socket, err
}

// addSandbox passes the control socket and the standard files of a new sandbox to the supervisor.
func (c *connection) addSandbox(files [sandboxFileCount]*os.File, getLeaseExpiry func() time.Time) (sandboxID uint64, _ *supervisorProcess, err error) {
	var descriptors []int
	for _, file := range files {
		descriptors = append(descriptors, int(file.Fd()))
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	sendFiles := func() error {
		_, _, err := c.socket.WriteMsgUnix([]byte{0}, unix.UnixRights(descriptors...), nil)
		return err
	}
	if c.socket != nil {
		if err = sendFiles(); errors.Is(err, unix.EPIPE) || errors.Is(err, unix.ECONNRESET) {
			c.closeSocket()
		}
	}
	if c.socket == nil {
		if err = c.startSupervisor(); err == nil {
			err = sendFiles()
		}
	}
	if err != nil {
		return 0, nil, err
	}
	c.lastSandboxID++
	c.leases[c.lastSandboxID] = getLeaseExpiry
	return c.lastSandboxID, c.supervisor, nil
}

func (c *connection) removeSandbox(sandboxID uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.leases, sandboxID)
	c.idleSince = time.Now()
}

func (c *connection) closeSocket() {
	c.socket.Close()
	c.socket = nil
}

func (c *connection) startSupervisor() error {
	local, remote, err := createSocketPair(unix.SOCK_SEQPACKET)
	if err != nil {
		return err
	}
	defer remote.Close()
	socket, err := convertSocket(local)
	if err != nil {
		return err
	}
	command := &exec.Cmd{
		Path: "/proc/self/exe", Args: []string{supervisorName}, Env: []string{},
		Stderr: os.Stderr, ExtraFiles: []*os.File{remote}, SysProcAttr: buildSupervisorAttributes(),
	}
	if err := command.Start(); err != nil {
		socket.Close()
		return fmt.Errorf("create namespaces (are user namespaces enabled?): %w", err)
	}
	c.socket, c.supervisor, c.leases, c.idleSince = socket, monitorSupervisor(command), map[uint64]func() time.Time{}, time.Now()
	go func() {
		for time.Sleep(leaseRenewalInterval); c.renewLeases(socket); {
			time.Sleep(leaseRenewalInterval)
		}
	}()
	return nil
}

// renewLeases reports whether socket is still in use.
func (c *connection) renewLeases(socket *net.UnixConn) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.socket == socket && len(c.leases) == 0 && time.Since(c.idleSince) > supervisorIdleTimeout {
		c.closeSocket()
	}
	if c.socket != socket {
		return false
	}
	if len(c.leases) > 0 {
		c.supervisor.checkProgress()
	}
	renewals := make([]leaseRenewal, 0, len(c.leases))
	for sandboxID, getLeaseExpiry := range c.leases {
		renewals = append(renewals, leaseRenewal{sandboxID, readLease(getLeaseExpiry)})
	}
	for batch := range slices.Chunk(renewals, maxRenewalCount) {
		_ = binary.Write(socket, binary.NativeEndian, batch) // fails only if the supervisor has died
	}
	return true
}

// getOwnerID returns the job's user and group ID in the supervisor's namespace.
func getOwnerID() int {
	if os.Geteuid() == 0 {
		return nobodyID
	}
	return 0
}

// buildSupervisorAttributes makes the supervisor root in its own user namespace.
// An ordinary user can map only itself. Root maps every ID, so that the job can be nobody.
func buildSupervisorAttributes() *syscall.SysProcAttr {
	attributes := &syscall.SysProcAttr{
		Setsid: true, Cloneflags: unix.CLONE_NEWUSER,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: getOwnerID() + 1}},
		GidMappings: []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: getOwnerID() + 1}},
	}
	if os.Geteuid() == 0 {
		attributes.GidMappings[0].HostID = 0
		attributes.GidMappingsEnableSetgroups, attributes.Credential = true, &syscall.Credential{}
	}
	return attributes
}
