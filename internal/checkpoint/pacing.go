package checkpoint

// Dozens of small versions that are sealed at once fill the disk's queue, and every sync
// waits behind them, be it that of a move's last delta or of a server's log. Their packs
// are therefore paced. Those of a large version are not, since that would cost a quarter of its rate.
const (
	pacedRequestBytes = 1 << 20
	maxPacedRequests  = 2
	// A request for less than minPacedBytes does not wait.
	minPacedBytes = 256 << 10
)

// pacedRequests is a semaphore for the paced requests that the process has in the disk's queue.
var pacedRequests = make(chan struct{}, maxPacedRequests)

// runDiskRequest calls request, which reads or writes byteCount bytes of the pack, in its turn.
func (p *pack) runDiskRequest(byteCount int, request func() error) error {
	if p.isPaced && byteCount >= minPacedBytes {
		pacedRequests <- struct{}{}
		defer func() { <-pacedRequests }()
	}
	return request()
}

// writeBackGradually leaves little of a paced pack for its sync to queue at once.
func (p *pack) writeBackGradually() (err error) {
	for offset := int64(0); p.isPaced && err == nil && offset+pacedRequestBytes <= p.dataBytes; offset += pacedRequestBytes {
		err = p.runDiskRequest(pacedRequestBytes, func() error { return writeBackRange(p.file, offset, pacedRequestBytes) })
	}
	return err
}
