package recording

import (
	"net/netip"

	"github.com/kobalt-orbital/umbra/client"
)

// IsLocalCluster reports whether the simulator and every server of config have loopback addresses, and so share the recorder's clock.
func IsLocalCluster(config *client.Config) bool {
	for _, endpoint := range append([]string{config.SimulatorEndpoint}, config.Endpoints...) {
		address, _ := client.ParseEndpoint(endpoint) // An invalid endpoint gives no valid address.
		if parsed, err := netip.ParseAddrPort(address); err != nil || !parsed.Addr().IsLoopback() {
			return false
		}
	}
	return true
}
