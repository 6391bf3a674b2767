package recording

import (
	"testing"

	"github.com/kobalt-orbital/umbra/client"
)

func TestClusterIsLocalOnlyIfEveryEndpointIsLoopback(t *testing.T) {
	const local, remote = "https://127.0.0.1:7000", "https://192.0.2.1:7000"
	for endpoints, expected := range map[[3]string]bool{{local, local, local}: true, {remote, local, local}: false, {local, local, remote}: false} {
		if actual := IsLocalCluster(&client.Config{SimulatorEndpoint: endpoints[0], Endpoints: endpoints[1:]}); actual != expected {
			t.Errorf("IsLocalCluster(%v) = %t, expected %t", endpoints, actual, expected)
		}
	}
}
