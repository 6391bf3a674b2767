package peer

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

// A backplane proxy relays the connections between cells where the hardware names one.
//
// The proxy sends a line with a random challenge. The client answers with the line
// "UMBRA-BACKPLANE/1 SOURCE TARGET PROOF", where PROOF is an HMAC of the challenge
// and the names under the source cell's key. The proxy connects to the target cell
// and answers "OK", or "ERROR" and a message. After that it relays bytes in both
// directions, the client's first, so cells authenticate each other end to end.
const (
	BackplaneProtocol = "UMBRA-BACKPLANE/1"
	maxLineBytes      = 1024
	BackplaneTimeout  = 10 * time.Second
)

// RequestRelay asks the proxy on connection to connect sourceCell, whose key the
// caller has, to targetCell. After an error, the caller must close the connection.
func RequestRelay(ctx context.Context, connection net.Conn, key []byte, sourceCell, targetCell string) error {
	ctx, cancel := context.WithTimeout(ctx, BackplaneTimeout)
	defer cancel()
	stop := context.AfterFunc(ctx, func() { connection.Close() })
	var reply string
	challenge, err := ReadBackplaneLine(connection)
	if err == nil {
		_, err = fmt.Fprintln(connection, BackplaneProtocol, sourceCell, targetCell, ComputeBackplaneProof(key, challenge, sourceCell, targetCell))
	}
	if err == nil {
		reply, err = ReadBackplaneLine(connection)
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

// ComputeBackplaneProof returns the PROOF of a relay request.
func ComputeBackplaneProof(key []byte, challenge, sourceCell, targetCell string) string {
	mac := hmac.New(sha256.New, key)
	fmt.Fprintln(mac, challenge, sourceCell, targetCell)
	return hex.EncodeToString(mac.Sum(nil))
}

// ReadBackplaneLine reads a line, after which the peer must send nothing until it has an answer.
func ReadBackplaneLine(source io.Reader) (string, error) {
	line, err := bufio.NewReaderSize(source, maxLineBytes).ReadSlice('\n')
	return strings.TrimSuffix(string(line), "\n"), err
}
