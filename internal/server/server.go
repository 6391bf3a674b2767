package server

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/reflection"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/base/admission"
	"github.com/kobalt-orbital/umbra/internal/base/durable"
	"github.com/kobalt-orbital/umbra/internal/base/wait"
	"github.com/kobalt-orbital/umbra/internal/cluster/auth"
	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/cluster/enroll/enrollpb"
	"github.com/kobalt-orbital/umbra/internal/cluster/pki"
	"github.com/kobalt-orbital/umbra/internal/consensus"
	"github.com/kobalt-orbital/umbra/internal/server/backup/backuppb"
	"github.com/kobalt-orbital/umbra/internal/server/balance"
	"github.com/kobalt-orbital/umbra/internal/server/gateway"
	"github.com/kobalt-orbital/umbra/internal/server/quota"
	"github.com/kobalt-orbital/umbra/internal/server/router"
	"github.com/kobalt-orbital/umbra/internal/server/serverpb"
	"github.com/kobalt-orbital/umbra/internal/server/shardclient"
	"github.com/kobalt-orbital/umbra/internal/server/submission"
)

const (
	// shutdownStepTimeout bounds each step of a graceful shutdown.
	shutdownStepTimeout = 2 * time.Second
	// flushDelay lets the last responses leave before the connections close.
	flushDelay = 50 * time.Millisecond
)

// Config configures a Server.
type Config struct {
	// CredentialsDirectory holds the server's identity and its copy of the directory.
	CredentialsDirectory string
	DataDirectory        string
	// ListenAddress defaults to the server's address in the directory.
	ListenAddress string
	// FeedBytes bounds each shard's change feed, from which watches resume. The default is store.DefaultFeedBytes.
	FeedBytes int64
	// StalledResponseAge is that of gateway.Config.
	StalledResponseAge time.Duration
	// Dial, Listen, Now and FS replace the system's network, wall clock and file system. Each is optional.
	Dial   func(ctx context.Context, network, address string) (net.Conn, error)
	Listen func(network, address string) (net.Listener, error)
	Now    func() time.Time
	FS     vfs.FS
	// Metrics, if set, gets the server's metrics, and is served at /metrics.
	Metrics *prometheus.Registry
	// Logger defaults to slog.Default().
	Logger *slog.Logger
}

func (c *Config) setDefaults() {
	c.FS = cmp.Or(c.FS, vfs.Default)
	c.Metrics = cmp.Or(c.Metrics, prometheus.NewRegistry())
	if c.Dial == nil {
		c.Dial = new(net.Dialer).DialContext
	}
	if c.Listen == nil {
		c.Listen = net.Listen
	}
	if c.Now == nil {
		c.Now = time.Now
	}
}

// Server is a running server.
type Server struct {
	*localReplicas
	*ledgerClock
	dataLock    io.Closer
	verifier    *auth.Verifier
	keyLookup   sync.Mutex
	listener    net.Listener
	gateway     *gateway.Gateway
	metrics     *metrics
	submissions *submission.Router
	escrow      *quota.Escrow
	policies    policyClient
	platforms   *platformAssigner
	data        *dataRelay
	renewals    renewalLog
	loadMonitor balance.Monitor
	isProbing   [directory.MaxShards]atomic.Bool
	// isLoading is set while Start opens the replicas. The server then serves only their logs.
	isLoading atomic.Bool

	admission     *callAdmission
	callsInFlight atomic.Int64
	// lifetime ends the background loops, for which Close waits.
	lifetime    context.Context
	endLifetime context.CancelFunc
	loops       sync.WaitGroup
}

// Start opens the server's replicas and begins to serve.
func Start(config Config) (*Server, error) {
	s, err := open(config)
	if err != nil {
		return nil, err
	}
	if err := s.checkRecoveryIsComplete(); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	s.gateway = gateway.New(gateway.Config{
		Credentials:        s.credentials,
		UnaryInterceptor:   s.interceptUnary,
		StreamInterceptor:  s.interceptStream,
		CheckDecodedCall:   func(ctx context.Context) error { return s.checkValidity(getCaller(ctx)) },
		StalledResponseAge: s.config.StalledResponseAge,
		FramedMethod:       agentpb.AgentService_OpenSession_FullMethodName,
		IsRawOnly:          s.isLoading.Load,
		ServeRaw:           s.acceptRaftConnection,
		Logger:             s.logger,
	})
	s.registerServices()
	s.registerPages()
	s.metrics.registry.MustRegister(stateCollector{
		localReplicas: s.localReplicas, submissions: s.submissions, submissionPool: s.admission.submissions,
		loadMonitor: &s.loadMonitor, callsInFlight: &s.callsInFlight, checkReadiness: s.checkReadiness,
	})
	s.isLoading.Store(true)
	s.listener, err = s.config.Listen("tcp", cmp.Or(config.ListenAddress, s.loadView().FindServer(s.name).Address))
	if err == nil {
		s.loops.Go(func() { s.gateway.Serve(s.listener) })
		err = s.openReplicas()
	}
	if err != nil {
		return nil, errors.Join(err, s.Close())
	}
	s.isLoading.Store(false)
	s.loops.Go(func() { s.platforms.assignPlatforms(s.lifetime) })
	s.startLoop(reconcileInterval, (&reconciler{localReplicas: s.localReplicas, loops: &s.loops}).reconcileReplicas)
	s.startLoop(admission.ThrottleInterval, s.admission.updateCapacity)
	s.startLoop(balance.SampleInterval, s.sampleLoad)
	s.startLoop(balance.RoundInterval, (&loadBalancer{directoryCache: s.directoryCache, isLeader: s.leadsFirstShard}).balanceShards)
	s.startLoop(probeInterval, s.probeShards)
	s.startLoop(directoryRefreshInterval, s.refreshDirectory)
	s.startLoop(directoryRefreshInterval, s.retryDirectorySave)
	s.startLoop(directoryRepairInterval, s.repairDirectoryCopies)
	s.startLoop(directoryRepairInterval, s.newClusterService().repeatLostRemovals)
	s.startLoop(directoryRefreshInterval, s.renewOwnCredentials)
	s.startLoop(directoryRefreshInterval, s.recordNewAgents)
	s.startLoop(directoryRefreshInterval, (&submission.SlotMover{Router: s.submissions, IsLeader: s.leadsFirstShard, EndMove: s.endSlotMove, Logger: s.logger}).CopyRequestIDs)
	s.startLoop(directoryRefreshInterval, s.upgradeCluster)
	s.startLoop(directoryRefreshInterval, s.extendLatePointers)
	s.startLoop(foreignCellSweepInterval, (&foreignCellSweeper{localReplicas: s.localReplicas}).sweepShards)
	s.startLoop(cancellationIntentInterval, s.deliverCancellations)
	s.startLoop(pinSweepInterval, s.sweepPins)
	s.startLoop(restoredPinInterval, (&pinRestorer{localReplicas: s.localReplicas, data: s.data, phases: map[uint32]restorePhase{}}).restorePins)
	s.loops.Go(s.advanceSchedules)
	s.loops.Go(func() { s.newWebhooks().DeliverEvents(s.lifetime, s.leadsFirstShard) })
	s.startLoop(tokenSweepInterval, s.sweepTokens)
	s.startLoop(quota.RoundInterval, s.escrow.ReconcileShards)
	s.logger.Info("server started", "address", s.listener.Addr().String(), "shards", s.router.ListShards())
	return s, nil
}

// open returns a server that has its data directory locked, and neither replicas nor a gateway.
func open(config Config) (*Server, error) {
	config.setDefaults()
	credentials, err := pki.LoadCredentials(config.CredentialsDirectory)
	if err != nil {
		return nil, err
	}
	identity := credentials.Identity()
	if identity.Role != pki.RoleServer {
		return nil, fmt.Errorf("%s holds the credentials of %s, expected those of a server", config.CredentialsDirectory, identity)
	}
	stored, err := directory.Load(config.CredentialsDirectory)
	if err != nil {
		return nil, err
	}
	if stored.FindServer(identity.Name) == nil {
		return nil, fmt.Errorf("server %s was removed from the cluster; join it again with empty directories", identity.Name)
	}
	dataLock, err := lockDataDirectory(config.DataDirectory)
	if err != nil {
		return nil, err
	}
	cache := &directoryCache{
		name: identity.Name, credentials: credentials, credentialsDirectory: config.CredentialsDirectory, dial: config.Dial,
		logger: cmp.Or(config.Logger, slog.Default()).With("server", identity.Name),
	}
	s := &Server{localReplicas: &localReplicas{directoryCache: cache, config: config}, ledgerClock: &ledgerClock{startedAt: time.Now()}, dataLock: dataLock, admission: newCallAdmission()}
	s.lifetime, s.endLifetime = context.WithCancel(context.Background())
	s.recordLedgerTime(config.Now().UnixMilli())
	s.currentView.Store(directory.NewView(stored))
	s.verifier = auth.NewVerifier(func(generation uint32) ed25519.PublicKey { return s.loadView().FindTokenKey(generation) })
	s.metrics = newMetrics(config.Metrics)
	s.host = consensus.NewHost(consensus.HostConfig{
		Name: s.name, Dial: s.dialRaftConnection, FS: s.config.FS, WallClock: config.Now, IsLoading: s.isLoading.Load, GetAssignment: s.getAssignment, Logger: s.logger,
	})
	s.router = router.New(router.Config{
		Name:              s.name,
		Dial:              s.dialPeer,
		ListReplicas:      s.listReplicas,
		FindAddress:       func(name string) string { return s.loadView().FindServer(name).GetAddress() },
		AuthorizeAgent:    s.authorizeAgent,
		IsOwnedElsewhere:  func(platform string, shard uint32) bool { return s.loadView().IsOwnedElsewhere(platform, shard) },
		InspectInventory:  cache.restorePlatformFromInventory,
		DelegateAgent:     delegateAgent,
		OpenScheduledTask: s.openScheduledTask,
		PaceCall:          func() { s.gateway.PaceCall() },
		Metrics:           s.metrics.registry,
		Logger:            s.logger,
	})
	s.shards, s.requestRenewals = shardclient.Client{Transport: s.router}, s.router.RequestRenewals
	s.submissions = &submission.Router{
		Shards: s.shards, LoadView: s.loadView, RefreshDirectory: s.refreshDirectory,
		OnDecision: s.metrics.recordDecision, DrawIndex: rand.IntN, ForEach: shardclient.ForEachShard,
	}
	s.escrow = &quota.Escrow{Shards: s.shards, LoadView: s.loadView, ReadDirectory: s.readDirectory, LeadsShard: s.leadsShard, IsAvailable: s.submissions.IsAvailable, Logger: s.logger}
	s.policies = policyClient{s.directoryCache, s.escrow, s.findLeader}
	s.platforms = &platformAssigner{s.directoryCache, make(chan platformRequest)}
	s.data = &dataRelay{s.directoryCache, s.submissions}
	return s, nil
}

func lockDataDirectory(path string) (io.Closer, error) {
	// Shard 0 stores the keys that sign certificates and tokens.
	if err := cmp.Or(durable.CreateDirectory(path), os.Chmod(path, 0o700)); err != nil {
		return nil, err
	}
	lock, err := vfs.Default.Lock(filepath.Join(path, "LOCK"))
	if err != nil {
		return nil, fmt.Errorf("data directory %s is in use by another process: %w", path, err)
	}
	return lock, nil
}

func (s *Server) registerServices() {
	umbrav1.RegisterTaskServiceServer(s.gateway, s.newTaskService())
	umbrav1.RegisterArtifactServiceServer(s.gateway, &artifactService{dataRelay: s.data})
	umbrav1.RegisterOutputServiceServer(s.gateway, &outputService{dataRelay: s.data})
	agentpb.RegisterInputServiceServer(s.gateway, &inputService{dataRelay: s.data})
	umbrav1.RegisterPlatformServiceServer(s.gateway, &platformService{directoryCache: s.directoryCache})
	umbrav1.RegisterScheduleServiceServer(s.gateway, &scheduleService{schedules: s.newSchedules()})
	umbrav1.RegisterWebhookServiceServer(s.gateway, &webhookService{webhooks: s.newWebhooks()})
	umbrav1.RegisterFleetServiceServer(s.gateway, &fleetService{directoryCache: s.directoryCache})
	umbrav1.RegisterTelemetryServiceServer(s.gateway, &telemetryService{platformAssigner: s.platforms, publisherWarnings: rate.Sometimes{Interval: time.Minute}})
	umbrav1.RegisterTenantServiceServer(s.gateway, &tenantService{policyClient: s.policies, isShardAvailable: s.submissions.IsAvailable})
	umbrav1.RegisterPolicyServiceServer(s.gateway, &policyService{policyClient: s.policies})
	umbrav1.RegisterTokenServiceServer(s.gateway, &tokenService{directoryCache: s.directoryCache, ledgerClock: s.ledgerClock})
	umbrav1.RegisterClusterServiceServer(s.gateway, s.newClusterService())
	backups := &backupService{directoryCache: s.directoryCache, ledgerClock: s.ledgerClock, submissions: s.submissions, lifetime: s.lifetime}
	umbrav1.RegisterBackupServiceServer(s.gateway, backups)
	s.metrics.registry.MustRegister(backups)
	backuppb.RegisterSnapshotServiceServer(s.gateway, &snapshotService{name: s.name, router: s.router})
	enrollpb.RegisterEnrollServiceServer(s.gateway, &enrollService{directoryCache: s.directoryCache, ledgerClock: s.ledgerClock, renewals: &s.renewals, checkValidity: s.checkValidity})
	serverpb.RegisterControlServiceServer(s.gateway, &controlService{
		localReplicas: s.localReplicas, startedAt: s.startedAt, escrow: s.escrow, renewals: &s.renewals, loadMonitor: &s.loadMonitor,
	})
	grpc_health_v1.RegisterHealthServer(s.gateway, &healthService{services: s.gateway, checkReadiness: s.checkReadiness})
	s.router.RegisterPeerService(s.gateway)
	s.router.RegisterAgentService(s.gateway)
	reflection.Register(publicServices{s.gateway})
}

func (s *Server) newClusterService() *clusterService {
	return &clusterService{localReplicas: s.localReplicas, ledgerClock: s.ledgerClock, policies: s.policies, platforms: s.platforms}
}

func (s *Server) newTaskService() *taskService {
	return &taskService{dataRelay: s.data, ledgerClock: s.ledgerClock, router: s.router, submissionPool: s.admission.submissions, callsInFlight: &s.callsInFlight, isDraining: &s.isDraining}
}

// publicServices leaves the services among nodes out of reflection's list.
type publicServices struct{ *gateway.Gateway }

func (p publicServices) GetServiceInfo() map[string]grpc.ServiceInfo {
	services := p.Gateway.GetServiceInfo()
	maps.DeleteFunc(services, func(name string, _ grpc.ServiceInfo) bool {
		return !strings.HasPrefix(name, "umbra.v1.") && !strings.HasPrefix(name, "grpc.")
	})
	return services
}

// startLoop calls step at once, and then interval after each return, until the server closes.
func (s *Server) startLoop(interval time.Duration, step func(context.Context)) {
	s.loops.Go(func() {
		for step(s.lifetime); wait.Sleep(s.lifetime, interval); {
			step(s.lifetime)
		}
	})
}

// Shutdown stops the server so that no request fails: it hands over the shards
// that it leads, turns clients to other servers, and finishes the calls in progress.
func (s *Server) Shutdown() error {
	s.isDraining.Store(true)
	s.handOverLeadership()
	s.gateway.Drain()
	ctx, cancel := context.WithTimeout(context.Background(), shutdownStepTimeout)
	defer cancel()
	for wait.Sleep(ctx, flushDelay) && s.callsInFlight.Load() > 0 {
	}
	time.Sleep(flushDelay)
	return s.Close()
}

// Close stops the server at once.
func (s *Server) Close() error {
	s.endLifetime()
	if s.listener != nil {
		s.listener.Close()
	}
	if s.gateway != nil {
		s.gateway.Close()
	}
	s.loops.Wait()
	return errors.Join(s.router.Close(), s.host.Close(), s.peers.close(), s.dataLock.Close())
}
