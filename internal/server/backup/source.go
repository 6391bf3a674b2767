package backup

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/base/wait"
	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
)

const (
	// reloadInterval is the time without an answer after which the configuration is read again.
	reloadInterval = time.Second
	// warmUpTimeout covers a new client's wait for the lists of revoked servers.
	warmUpTimeout = 1200 * time.Millisecond
)

var errOtherCluster = errors.New("the archive is of another cluster; name another directory")

// source connects an archiver to its cluster for longer than any server or certificate authority lasts. It uses the
// servers and authorities of the configuration, and those of the newest directory. It is safe for concurrent use.
type source struct {
	loadConfig func() (*client.Config, error)
	logger     *slog.Logger
	// archived is the archive's directory at the start. Its Directory is nil for a new archive.
	archived directory.Directory
	current  atomic.Pointer[connections]

	mutex sync.Mutex
	// received is the newest directory that a server has sent.
	received   directory.Directory
	answeredAt time.Time
}

// target is what a client is created from.
type target struct {
	addresses      []string
	authoritiesPEM string
	token          string
}

// connections is a client whose Connection(index) leads to addresses[index].
type connections struct {
	target
	*client.Client
	tokenOption grpc.CallOption
}

func openSource(loadConfig func() (*client.Config, error), archived directory.Directory, logger *slog.Logger) (*source, error) {
	s := &source{loadConfig: loadConfig, logger: logger, archived: archived, answeredAt: time.Now()}
	configured, err := s.loadTarget()
	if err != nil {
		return nil, err
	}
	opened, err := openConnections(configured)
	s.current.Store(opened)
	return s, err
}

func (s *source) close() error { return s.current.Load().Close() }

func (s *source) loadTarget() (target, error) {
	config, err := s.loadConfig()
	if err != nil {
		return target{}, err
	}
	authoritiesPEM, err := os.ReadFile(config.CAFile)
	if err != nil {
		return target{}, fmt.Errorf("read ca_file: %w", err)
	}
	loaded := target{authoritiesPEM: string(authoritiesPEM), token: config.SelectToken("")}
	for _, endpoint := range config.Endpoints {
		address, err := client.ParseEndpoint(endpoint)
		if err != nil {
			return target{}, err
		}
		loaded.addresses = append(loaded.addresses, address)
	}
	return loaded, nil
}

// addDirectory returns t with the servers and the authorities of known, whose Directory may be nil.
func (t target) addDirectory(known directory.Directory) target {
	if known.Directory == nil {
		return t
	}
	t.addresses = slices.Clone(t.addresses)
	for _, address := range known.ListServerAddresses() {
		if !slices.Contains(t.addresses, address) {
			t.addresses = append(t.addresses, address)
		}
	}
	// A newer authority in ca_file may have replaced an exposed one of known.
	if knownPEM := known.JoinAuthoritiesPEM(); !findLastIssueTime(t.authoritiesPEM).After(findLastIssueTime(knownPEM)) {
		t.authoritiesPEM += "\n" + knownPEM
	}
	return t
}

func findLastIssueTime(certificatesPEM string) (last time.Time) {
	for block, rest := pem.Decode([]byte(certificatesPEM)); block != nil; block, rest = pem.Decode(rest) {
		if certificate, err := x509.ParseCertificate(block.Bytes); err == nil && certificate.NotBefore.After(last) {
			last = certificate.NotBefore
		}
	}
	return last
}

func (t target) isEqual(other target) bool {
	return slices.Equal(t.addresses, other.addresses) && t.authoritiesPEM == other.authoritiesPEM && t.token == other.token
}

func openConnections(selected target) (*connections, error) {
	authorities := x509.NewCertPool()
	if !authorities.AppendCertsFromPEM([]byte(selected.authoritiesPEM)) {
		return nil, errors.New("ca_file holds no PEM certificate")
	}
	opened, err := client.New(&client.Config{Endpoints: selected.addresses},
		client.Options{Token: selected.token, TLS: &tls.Config{RootCAs: authorities, MinVersion: tls.VersionTLS13}})
	return &connections{selected, opened, client.NewTokenOption(selected.token)}, err
}

// maintainConnections replaces the connections whenever their target changes, until ctx ends.
func (s *source) maintainConnections(ctx context.Context) {
	configured, loadedAt := s.current.Load().target, time.Now()
	var known directory.Directory
	for wait.Sleep(ctx, pollInterval) {
		s.mutex.Lock()
		newest, isSilent := s.received, time.Since(s.answeredAt) >= reloadInterval
		s.mutex.Unlock()
		if isSilent && time.Since(loadedAt) >= reloadInterval {
			if newest.Directory == nil {
				// The servers may have been replaced while no archiver ran.
				newest = s.archived
			}
		} else if newest.Directory == nil || newest == known {
			continue
		}
		known, loadedAt = newest, time.Now()
		if loaded, err := s.loadTarget(); err != nil {
			s.logger.Warn("configuration not read again", "error", err)
		} else {
			configured = loaded
		}
		if err := s.reconnect(ctx, configured.addDirectory(known)); err != nil {
			s.logger.Warn("connections not replaced", "error", err)
		}
	}
}

func (s *source) reconnect(ctx context.Context, selected target) error {
	if selected.isEqual(s.current.Load().target) {
		return nil
	}
	opened, err := openConnections(selected)
	if err != nil {
		return err
	}
	// The first call of a client is slow, so the present connections serve meanwhile.
	ctx, cancel := context.WithTimeout(ctx, warmUpTimeout)
	defer cancel()
	_, _ = opened.Tasks.GetRoutes(ctx, &umbrav1.GetRoutesRequest{})
	return s.current.Swap(opened).Close()
}

// recordAnswer takes the directory of a server's answer, whose Directory may be nil.
func (s *source) recordAnswer(sent directory.Directory) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.answeredAt = time.Now()
	if sent.Directory == nil {
		return nil
	}
	for _, known := range []directory.Directory{s.archived, s.received} {
		if known.Directory != nil && !known.IsSameCluster(sent) {
			return errOtherCluster
		}
	}
	if sent.Revision > s.received.GetRevision() {
		s.received = sent
	}
	return nil
}

func (s *source) hasAnsweredSince(startTime time.Time) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.answeredAt.After(startTime)
}
