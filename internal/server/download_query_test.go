package server

import (
	"net/http"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/cluster/auth"
	"github.com/kobalt-orbital/umbra/internal/cluster/provision"
)

func TestDownloadRefusesAParameterThatItWouldIgnore(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, provision.Options{})
	httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: require.Value(c.config.LoadTLS())}}
	defer httpClient.CloseIdleConnections()
	for path, expected := range map[string]int{
		"output?request_id=a&name=b&offset=4":  http.StatusNotFound,
		"output?request_id=a&name=b&offset=4;": http.StatusBadRequest,
		"output?request_id=a&name=b&start=4":   http.StatusBadRequest,
		"logs?request_id=a&tail=1&tail=2":      http.StatusBadRequest,
		"logs?request_id=a&tail=0&follow=true": http.StatusBadRequest,
	} {
		request := require.Value(http.NewRequestWithContext(t.Context(), http.MethodGet, "https://"+c.nodes["s0"].address+"/v1/"+path, nil))
		request.Header.Set("Authorization", "Bearer "+require.Value(c.secrets.IssueToken(auth.RoleTenant, testTenant)))
		response, err := httpClient.Do(request)
		require.NoError(t, err)
		response.Body.Close()
		if response.StatusCode != expected {
			t.Errorf("%s: status = %d, expected %d", path, response.StatusCode, expected)
		}
	}
}
