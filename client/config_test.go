package client

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

const cleanConfig = "{\n\"endpoints\": [\"https://server:7443\"],\n\"ca_file\": \"ca.pem\",\n\"token\": \"secret\"\n}\n"

func TestLoadConfigAcceptsFilesAsEditorsSaveThem(t *testing.T) {
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(cleanConfig)
	for name, content := range map[string]string{
		"clean":          cleanConfig,
		"BOM and CRLF":   "\ufeff" + strings.ReplaceAll(cleanConfig, "\n", "\r\n"),
		"UTF-16":         utf16,
		"no scheme":      strings.Replace(cleanConfig, "https://server", " SERVER", 1),
		"trailing slash": strings.Replace(cleanConfig, "https://server:7443", "HTTPS://server:7443/", 1),
		"pasted token":   strings.Replace(cleanConfig, "secret", `secret\n`, 1),
		"unknown field":  strings.Replace(cleanConfig, "{", `{"comment": "staging",`, 1),
	} {
		path := filepath.Join(t.TempDir(), "cluster.json")
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		config, err := LoadConfig(path)
		if err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		addresses, _ := config.parseAddresses()
		if !slices.Equal(addresses, []string{"server:7443"}) || config.SelectToken("") != "secret" || config.CAFile != filepath.Join(filepath.Dir(path), "ca.pem") {
			t.Errorf("%s: addresses = %q, config = %+v, expected those of the clean file", name, addresses, config)
		}
	}
}

func TestParseConfigNamesTheCause(t *testing.T) {
	for expected, content := range map[string]string{
		"line 5":                strings.Replace(cleanConfig, `"secret"`, `"secret",`, 1),
		"ca_file is required":   `{"endpoints": ["a:1"]}`,
		"endpoints is required": `{"ca_file": "ca.pem"}`,
		"endpoints[1]":          `{"ca_file": "ca.pem", "endpoints": ["a:1", "http://b:1"]}`,
		"Config.endpoints":      `{"ca_file": "ca.pem", "endpoints": "a:1"}`,
	} {
		if _, err := parseConfig(strings.NewReader(content)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error = %v, expected one with %q", err, expected)
		}
	}
}

func FuzzParseConfig(f *testing.F) {
	f.Add([]byte(cleanConfig))
	f.Add([]byte(`{"endpoints": ["[::1]:1", "a"], "ca_file": "c", "tenant_tokens": {"a": "b"}, "processes": [{"pid": 1}]}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		config, err := parseConfig(bytes.NewReader(data))
		if err != nil {
			return
		}
		addresses, _ := config.parseAddresses()
		for _, address := range addresses {
			if again, err := ParseEndpoint(address); err != nil || again != address {
				t.Fatalf("ParseEndpoint(%q) = %q, %v, expected the same address", address, again, err)
			}
		}
	})
}
