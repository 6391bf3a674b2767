package provision

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/durable"
)

func TestInvalidOptionsWriteNothing(t *testing.T) {
	first := Server{Name: "a", Address: "localhost:1"}
	for expected, options := range map[string]Options{
		"at least one server":         {},
		"server name":                 {Servers: []Server{{Name: "../a", Address: "localhost:1"}}},
		"host:port":                   {Servers: []Server{first, {Name: "b", Address: "localhost"}}},
		"repeats the name or address": {Servers: []Server{first, {Name: "b", Address: first.Address}}},
		"shard count":                 {Servers: []Server{first}, ShardCount: -1},
		"replica count":               {Servers: []Server{first}, ReplicaCount: 2},
	} {
		outputDirectory := t.TempDir()
		if _, err := InitializeInDirectory(outputDirectory, options); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error = %v, expected one with %q", err, expected)
		}
		if err := durable.RequireEmpty(outputDirectory); err != nil {
			t.Errorf("%s: %v", expected, err)
		}
	}
}

func TestWipedServerCannotBeInitializedAgain(t *testing.T) {
	server := Server{Name: "a", Address: "localhost:1", CredentialsDirectory: t.TempDir(), DataDirectory: filepath.Join(t.TempDir(), "data")}
	first, err := InitializeCluster(Options{Servers: []Server{server}})
	if err != nil {
		t.Fatal(err)
	}
	if err := os.RemoveAll(server.DataDirectory); err != nil {
		t.Fatal(err)
	}
	if _, err := InitializeCluster(Options{Servers: []Server{server}}); err == nil {
		t.Error("a second initialization succeeded")
	}
	if reopened, err := OpenCluster(server.CredentialsDirectory); err != nil || !bytes.Equal(reopened.AuthoritiesPEM(), first.AuthoritiesPEM()) {
		t.Errorf("error = %v, expected the first cluster's authority", err)
	}
}
