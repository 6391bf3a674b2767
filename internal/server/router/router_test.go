package router

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/test/bufconn"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/consensus"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/shard"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
	"github.com/kobalt-orbital/umbra/internal/store"
	"github.com/kobalt-orbital/umbra/internal/store/storepb"
)

const testTimeout = time.Minute

// testCluster has shard 0 on servers a, b and c, shard 1 on none that runs, and no replica on d.
type testCluster struct {
	t       *testing.T
	servers map[string]*testServer
}

type testServer struct {
	*Router
	host      *consensus.Host
	listener  *bufconn.Listener
	directory string
	isStopped atomic.Bool
	stop      func()
}

func startCluster(t *testing.T) *testCluster {
	voters := []string{"a", "b", "c"}
	logger := slog.New(slog.DiscardHandler)
	c := &testCluster{t: t, servers: map[string]*testServer{}}
	connections := map[string]*grpc.ClientConn{}
	for _, name := range append(voters, "d") {
		s := &testServer{listener: bufconn.Listen(1 << 20), directory: t.TempDir()}
		c.servers[name] = s
		s.host = consensus.NewHost(consensus.HostConfig{Name: name, Logger: logger, Dial: func(_ context.Context, peer string) (net.Conn, error) {
			if c.servers[peer].isStopped.Load() {
				return nil, io.ErrClosedPipe
			}
			local, remote := net.Pipe()
			go c.servers[peer].host.Accept(name, remote)
			return local, nil
		}})
		s.Router = New(Config{
			Name: name, Logger: logger,
			Dial:         func(peer string) (grpc.ClientConnInterface, error) { return connections[peer], nil },
			ListReplicas: func(uint32) []string { return voters },
		})
		server := grpc.NewServer()
		s.RegisterPeerService(server)
		go func() { _ = server.Serve(s.listener) }() // It ends with Stop.
		connections[name] = require.Value(grpc.NewClient("passthrough:///"+name, grpc.WithTransportCredentials(insecure.NewCredentials()),
			grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return s.listener.DialContext(ctx) })))
		s.stop = sync.OnceFunc(func() {
			s.isStopped.Store(true)
			server.Stop()
			if err := errors.Join(s.Close(), s.host.Close(), connections[name].Close()); err != nil {
				t.Error(err)
			}
		})
		t.Cleanup(s.stop)
	}
	for _, name := range voters {
		s := c.servers[name]
		if err := errors.Join(shard.Bootstrap(vfs.Default, s.directory, voters), s.OpenShard(shard.Config{Directory: s.directory, Host: s.host, Logger: logger})); err != nil {
			t.Fatal(err)
		}
	}
	return c
}

func (c *testCluster) waitUntil(description string, isMet func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(testTimeout); !isMet(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.t.Fatalf("timeout while waiting until %s", description)
		}
	}
}

func (c *testCluster) findServer(isLeader bool) (found *testServer) {
	c.waitUntil("a leader is known", func() bool {
		for name, s := range c.servers {
			if replica := s.Replica(0); replica != nil && replica.LeaderView().Leader != "" && (replica.LeaderView().Leader == name) == isLeader {
				found = s
			}
		}
		return found != nil
	})
	return found
}

// submit returns a task that is rejected at once, as the shard has no cell. It retries as a client does.
func (c *testCluster) submit(s *testServer, requestID string) (task *ledgerpb.Task) {
	c.t.Helper()
	spec := &ledgerpb.Spec{Power: 1, MinPower: 1, Duration: 1000, MaxDuration: 1000, MaxAttempts: 1, Deadline: 1, Priority: 2}
	c.waitUntil("the shard answers", func() bool {
		results, err := s.ExecuteBatch(c.t.Context(), 0, []*ledgerpb.Command{{Kind: &ledgerpb.Command_Submit{
			Submit: &ledgerpb.SubmitCommand{Tenant: "a", RequestId: requestID, Spec: spec},
		}}})
		if err != nil && status.Code(err) != codes.Unavailable {
			c.t.Fatal(err)
		}
		if err == nil {
			task = results[0].Task
		}
		return task != nil
	})
	return task
}

func (c *testCluster) query(s *testServer, query *shardpb.Query) (result *shardpb.QueryResult) {
	c.t.Helper()
	c.waitUntil("the shard answers", func() bool {
		var err error
		if result, err = s.Query(c.t.Context(), 0, query); err != nil && status.Code(err) != codes.Unavailable {
			c.t.Fatal(err)
		}
		return err == nil
	})
	return result
}

func TestEveryServerReachesTheShard(t *testing.T) {
	c := startCluster(t)
	for writerName, writer := range c.servers {
		task := c.submit(writer, writerName)
		for readerName, reader := range c.servers {
			result := c.query(reader, &shardpb.Query{Kind: &shardpb.Query_Decisions{Decisions: &ledgerpb.TaskKey{Tenant: "a", RequestId: writerName}}})
			if len(result.Decisions) != 1 || result.Tasks[0].Id != task.Id || c.submit(reader, writerName).Id != task.Id {
				t.Errorf("%s read %v after %s wrote task %d", readerName, result, writerName, task.Id)
			}
		}
	}
}

func TestServerWithoutReplicaLearnsOfAnElectionWithoutACall(t *testing.T) {
	c := startCluster(t)
	outsider := c.servers["d"]
	c.submit(outsider, "first")
	old := c.findServer(true)
	c.waitUntil("the leader has changed", func() bool { return old.Replica(0).Group().TransferLeadership(t.Context(), "") == nil })
	successor := old.Replica(0).Group().Leader()
	c.waitUntil("d knows the successor", func() bool { return outsider.FindLeader(0) == successor })
}

func TestWatchHasNoGapAcrossAFailover(t *testing.T) {
	const taskCount = 60
	c := startCluster(t)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	errComplete := errors.New("complete")
	var watchers sync.WaitGroup
	defer watchers.Wait()
	leader, follower := c.findServer(true), c.findServer(false)
	for _, s := range []*testServer{follower, c.servers["d"]} {
		watchers.Go(func() {
			request, count := &shardpb.WatchRequest{Tasks: &storepb.TaskFilter{}}, 0
			err := status.Error(codes.Unavailable, "")
			for status.Code(err) == codes.Unavailable {
				err = s.Watch(ctx, 0, request, func(result *shardpb.WatchResult) error {
					for _, transaction := range result.Transactions {
						if requestID := transaction.Tasks[0].RequestId; requestID != fmt.Sprint(count) {
							return fmt.Errorf("got request %s, expected %d", requestID, count)
						}
						count++
					}
					if request.After = result.Sequence; count == taskCount {
						return errComplete
					}
					return nil
				})
			}
			if !errors.Is(err, errComplete) {
				t.Error(err)
			}
		})
	}
	for index := range taskCount {
		if c.submit(c.servers["d"], fmt.Sprint(index)); index == taskCount/2 {
			leader.stop()
		}
	}
}

func TestCursorAfterTheLastTransactionIsOutOfRange(t *testing.T) {
	c := startCluster(t)
	c.submit(c.servers["d"], "x")
	for name, s := range c.servers {
		var err error
		c.waitUntil("the shard answers", func() bool {
			err = s.Watch(t.Context(), 0, &shardpb.WatchRequest{After: 2}, func(*shardpb.WatchResult) error { return errors.New("a result") })
			return status.Code(err) != codes.Unavailable
		})
		if status.Code(err) != codes.OutOfRange {
			t.Errorf("%s: error = %v, expected OutOfRange", name, err)
		}
	}
}

func TestUnavailableShardFailsAlone(t *testing.T) {
	c := startCluster(t)
	if _, err := c.servers["d"].Query(t.Context(), 1, &shardpb.Query{}); status.Code(err) != codes.Unavailable {
		t.Errorf("error = %v, expected Unavailable", err)
	}
	c.submit(c.servers["d"], "x")
}

func TestReplicaRecoversFromCorruptionFoundWhileRunning(t *testing.T) {
	c := startCluster(t)
	task := c.submit(c.servers["d"], "x")
	s := c.findServer(false)
	damaged := s.Replica(0)
	if err := errors.Join(damaged.Store().WaitUntilWritten(t.Context(), task.Id), damaged.Store().Flush()); err != nil {
		t.Fatal(err)
	}
	for _, path := range require.Value(filepath.Glob(filepath.Join(s.directory, "store", "*.sst"))) {
		file := require.Value(os.OpenFile(path, os.O_WRONLY, 0))
		require.Value(file.Write(make([]byte, require.Value(file.Stat()).Size())))
		file.Close()
	}
	if _, err := damaged.Store().FindObject(1); err == nil {
		t.Fatal("a read of the damaged table succeeded")
	}

	c.waitUntil("the replica has caught up", func() bool {
		replica := s.Replica(0)
		return replica != nil && replica != damaged && replica.Store().WrittenSequence() >= task.Id
	})
	if tasks, _, err := s.Replica(0).Store().ListTasks(&storepb.TaskFilter{}, store.Page{Size: 9}); len(tasks) != 1 {
		t.Errorf("tasks = %v, error %v, expected the finished task", tasks, err)
	}
}
