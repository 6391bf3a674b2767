// Package backplane simulates the platforms' backplanes with a TCP proxy that
// caps and meters the transfers between cells.
//
// The proxy sends a line with a random challenge. The client answers with the line
// "UMBRA-BACKPLANE/1 SOURCE TARGET PROOF", where PROOF is an HMAC of the challenge
// and the names under the source cell's key. The proxy connects to the target cell
// and answers "OK", or "ERROR" and a message. After that it relays bytes in both
// directions, the client's first, so cells authenticate each other end to end.
package backplane

import (
	"bufio"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"time"
)

const (
	protocolName     = "UMBRA-BACKPLANE/1"
	maxLineBytes     = 1024
	handshakeTimeout = 10 * time.Second
)

// Handshake asks the proxy on connection to connect sourceCell, whose key the
// caller has, to targetCell. After an error, the caller must close the connection.
func Handshake(ctx context.Context, connection net.Conn, key []byte, sourceCell, targetCell string) error {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	stop := context.AfterFunc(ctx, func() { connection.Close() })
	var reply string
	challenge, err := readLine(connection)
	if err == nil {
		_, err = fmt.Fprintln(connection, protocolName, sourceCell, targetCell, computeProof(key, challenge, sourceCell, targetCell))
	}
	if err == nil {
		reply, err = readLine(connection)
	}
	switch {
	case !stop():
		return ctx.Err()
	case err != nil:
		return err
	case reply != "OK":
		return errors.New(strings.TrimPrefix(reply, "ERROR "))
	}
	return nil
}

func computeProof(key []byte, challenge, sourceCell, targetCell string) string {
	mac := hmac.New(sha256.New, key)
	fmt.Fprintln(mac, challenge, sourceCell, targetCell)
	return hex.EncodeToString(mac.Sum(nil))
}

// readLine reads a line, after which the peer must send nothing until it has an answer.
func readLine(source io.Reader) (string, error) {
	line, err := bufio.NewReaderSize(source, maxLineBytes).ReadSlice('\n')
	return strings.TrimSuffix(string(line), "\n"), err
}
