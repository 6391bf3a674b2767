package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
)

const (
	memberCount  = 3
	startTimeout = 30 * time.Second
)

// cluster is three etcd processes on loopback, and a client of their leader.
type cluster struct {
	directory string
	members   []*exec.Cmd
	client    *clientv3.Client
}

func startCluster(ctx context.Context, etcdPath string) (_ *cluster, err error) {
	c := &cluster{}
	if c.directory, err = os.MkdirTemp("", "etcdledger-"); err != nil {
		return nil, err
	}
	if err := c.start(ctx, etcdPath); err != nil {
		c.stop()
		return nil, err
	}
	return c, nil
}

func (c *cluster) start(ctx context.Context, etcdPath string) error {
	urls, err := findFreeURLs(2 * memberCount)
	if err != nil {
		return err
	}
	clientURLs, peerURLs := urls[:memberCount], urls[memberCount:]
	certificate, err := transport.SelfCert(zap.NewNop(), filepath.Join(c.directory, "tls"), []string{"127.0.0.1:0"}, 1)
	if err != nil {
		return err
	}
	var peers []string
	for index, url := range peerURLs {
		peers = append(peers, fmt.Sprintf("member-%d=%s", index, url))
	}
	for index := range memberCount {
		name := fmt.Sprintf("member-%d", index)
		member := exec.Command(etcdPath, "--name", name, "--data-dir", filepath.Join(c.directory, name),
			"--listen-client-urls", clientURLs[index], "--advertise-client-urls", clientURLs[index],
			"--listen-peer-urls", peerURLs[index], "--initial-advertise-peer-urls", peerURLs[index],
			"--initial-cluster", strings.Join(peers, ","), "--peer-auto-tls",
			"--cert-file", certificate.CertFile, "--key-file", certificate.KeyFile,
			"--quota-backend-bytes", "8589934592", "--log-level", "fatal")
		member.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		if err := member.Start(); err != nil {
			return err
		}
		c.members = append(c.members, member)
	}
	return c.connectToLeader(ctx, clientURLs, certificate.CertFile)
}

func (c *cluster) connectToLeader(ctx context.Context, urls []string, certificatePath string) error {
	tlsConfig, err := transport.TLSInfo{TrustedCAFile: certificatePath}.ClientConfig()
	if err != nil {
		return err
	}
	if c.client, err = clientv3.New(clientv3.Config{Endpoints: urls, TLS: tlsConfig, Logger: zap.NewNop()}); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		for _, url := range urls {
			if status, err := c.client.Status(ctx, url); err == nil && status.Leader == status.Header.MemberId {
				c.client.SetEndpoints(url)
				return nil
			}
		}
	}
	return errors.New("etcd elected no leader")
}

func findFreeURLs(count int) ([]string, error) {
	var urls []string
	for range count {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return nil, err
		}
		defer listener.Close()
		urls = append(urls, "https://"+listener.Addr().String())
	}
	return urls, nil
}

func (c *cluster) stop() {
	if c.client != nil {
		c.client.Close()
	}
	for _, member := range c.members {
		_ = member.Process.Kill() // It may have exited.
		_ = member.Wait()         // It reports the kill.
	}
	os.RemoveAll(c.directory)
}
