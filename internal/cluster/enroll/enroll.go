// Package enroll obtains a node's credentials with a join token, and keeps them current.
package enroll

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc"

	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/base/durable"
	"github.com/kobalt-orbital/umbra/internal/base/progress"
	"github.com/kobalt-orbital/umbra/internal/base/wait"
	"github.com/kobalt-orbital/umbra/internal/cluster/auth"
	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/cluster/enroll/enrollpb"
	"github.com/kobalt-orbital/umbra/internal/cluster/pki"
)

const (
	maxCheckInterval = time.Minute
	minCheckInterval = 500 * time.Millisecond
	// checkTimeout ends a check whose server sends no byte.
	checkTimeout = 10 * time.Second
)

// DialFunc opens a TCP connection, as net.Dialer.DialContext does.
type DialFunc func(ctx context.Context, network, address string) (net.Conn, error)

// Join redeems a join token, and writes the node's credentials to the empty credentialsDirectory.
func Join(ctx context.Context, token, credentialsDirectory string) (*pki.Credentials, error) {
	token = strings.TrimSpace(token)
	claims, err := auth.ReadUnverifiedClaims(token)
	if err != nil || claims.Join == nil {
		return nil, errors.New("the token is not a join token; `umbra cluster join-token` creates one")
	}
	// A token works once, so the directory is checked before the token is spent.
	if err := errors.Join(durable.RequireEmpty(credentialsDirectory), durable.CreateDirectory(credentialsDirectory)); err != nil {
		return nil, err
	}
	key, err := pki.GenerateKey()
	if err != nil {
		return nil, err
	}
	cluster, err := client.New(&client.Config{Endpoints: claims.Join.ServerAddresses}, client.Options{Token: token, TLS: pki.NewJoinConfig(claims.Join.AuthoritiesPEM), DialOptions: groundLinkOptions})
	if err != nil {
		return nil, err
	}
	defer cluster.Close()
	enrollment, err := enrollpb.NewEnrollServiceClient(cluster).Join(ctx, &enrollpb.JoinRequest{PublicKey: key.PublicDER})
	if err != nil {
		return nil, err
	}
	if enrollment.Directory != nil {
		if err := (directory.Directory{Directory: enrollment.Directory}).Save(credentialsDirectory); err != nil {
			return nil, err
		}
	}
	return pki.CreateCredentials(credentialsDirectory, applyEnrollment(pki.Bundle{}, enrollment, key))
}

// RunRenewal keeps the certificate, the trusted authorities, the revocations and
// the server addresses of an agent or a hardware adapter current until ctx ends.
func RunRenewal(ctx context.Context, credentials *pki.Credentials, dial DialFunc) {
	RunRenewalWithSignal(ctx, credentials, dial, nil)
}

// RunRenewalWithSignal is RunRenewal with a further check after each notification of checkDue.
func RunRenewalWithSignal(ctx context.Context, credentials *pki.Credentials, dial DialFunc, checkDue wait.Signal) {
	for {
		interval := min(max(time.Until(credentials.Certificate().NotAfter)/10, minCheckInterval), maxCheckInterval)
		if time.Now().After(credentials.Certificate().NotAfter) {
			slog.Error("the certificate has expired; join the cluster again", "node", credentials.Identity().String())
			return
		}
		select {
		case <-ctx.Done():
			return
		case <-checkDue:
		case <-time.After(interval/2 + rand.N(interval/2)):
		}
		if err := Renew(ctx, credentials, dial); err != nil && ctx.Err() == nil {
			slog.Warn("certificate check failed", "expires_at", credentials.Certificate().NotAfter, "error", err)
		}
	}
}

// Renew makes one check with any server that answers.
func Renew(ctx context.Context, credentials *pki.Credentials, dial DialFunc) error {
	var errs []error
	addresses := credentials.Bundle().ServerAddresses
	for _, index := range rand.Perm(len(addresses)) {
		changed, err := checkWithServer(ctx, credentials, dial, addresses[index])
		if changed {
			// A second check shows the new credentials to the server, which a rotation waits for.
			_, err = checkWithServer(ctx, credentials, dial, addresses[index])
		}
		if err == nil {
			return nil
		}
		errs = append(errs, fmt.Errorf("%s: %w", addresses[index], err))
	}
	return errors.Join(errs...)
}

func checkWithServer(ctx context.Context, credentials *pki.Credentials, dial DialFunc, address string) (changed bool, err error) {
	key, err := pki.GenerateKey()
	if err != nil {
		return false, err
	}
	watchdog, ctx, cancel := progress.StartWatchdog(ctx, checkTimeout)
	defer cancel()
	connection, err := DialServer(address, credentials, pki.ExpectRole(pki.RoleServer), progress.ObserveDial(dial, watchdog.RecordProgress), groundLinkOptions...)
	if err != nil {
		return false, err
	}
	defer connection.Close()
	bundle := credentials.Bundle()
	enrollment, err := enrollpb.NewEnrollServiceClient(connection).Renew(ctx, &enrollpb.RenewRequest{
		PublicKey: key.PublicDER, AuthoritiesPem: bundle.AuthoritiesPEM, RevokedNodes: bundle.RevokedNodes, RevocationsMac: bundle.RevocationsMAC,
	})
	if err != nil {
		return false, err
	}
	if enrollment.CertificatePem == "" && enrollment.AuthoritiesPem == bundle.AuthoritiesPEM && bytes.Equal(enrollment.TokenPublicKey, bundle.TokenPublicKey) &&
		slices.Equal(enrollment.ServerAddresses, bundle.ServerAddresses) && maps.Equal(enrollment.RevokedNodes, bundle.RevokedNodes) &&
		(len(bundle.RevokedNodes) == 0 || bytes.Equal(enrollment.RevocationsMac, bundle.RevocationsMAC)) {
		return false, nil
	}
	err = credentials.Update(applyEnrollment(bundle, enrollment, key))
	return err == nil, err
}

// DialServer returns a gRPC connection, on mutual TLS, to a server that verifier accepts.
func DialServer(address string, credentials *pki.Credentials, verifier pki.Verifier, dial DialFunc, overrides ...grpc.DialOption) (*grpc.ClientConn, error) {
	options := append(client.NewDialOptions(credentials.NewClientConfig(verifier)),
		credentials.NewDialOption(verifier),
		grpc.WithAuthority(pki.NodeServerName),
		grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) { return dial(ctx, "tcp", address) }),
	)
	return grpc.NewClient("passthrough:///"+address, append(options, overrides...)...)
}

func applyEnrollment(bundle pki.Bundle, enrollment *enrollpb.Enrollment, key pki.Key) pki.Bundle {
	if enrollment.CertificatePem != "" {
		bundle.CertificatePEM, bundle.KeyPEM = enrollment.CertificatePem, string(key.PEM)
	}
	bundle.AuthoritiesPEM, bundle.ServerAddresses, bundle.TokenPublicKey = enrollment.AuthoritiesPem, enrollment.ServerAddresses, enrollment.TokenPublicKey
	bundle.RevokedNodes, bundle.RevocationsMAC = enrollment.RevokedNodes, enrollment.RevocationsMac
	return bundle
}
