package inputs

import (
	"bufio"
	"bytes"
	"encoding/json"
	"io"
)

// architectureSet holds the architectures of the Linux images whose configurations an archive has.
type architectureSet map[string]bool

// addDocument reports whether content is a JSON object, and then consumes it.
func (s architectureSet) addDocument(content *bufio.Reader) bool {
	// A layer may begin with a file name that has a brace, but that name is padded with NUL.
	prefix, _ := content.Peek(tarHeaderBytes)
	if !bytes.HasPrefix(bytes.TrimSpace(prefix), []byte("{")) || bytes.IndexByte(prefix, 0) >= 0 {
		return false
	}
	var config imageConfig
	if json.NewDecoder(io.LimitReader(content, maxDocumentBytes)).Decode(&config) == nil && config.OS == cellPlatform.OS && config.Architecture != "" {
		s[config.Architecture] = true
	}
	return true
}

const tarHeaderBytes = 512

// getOnlyArchitecture returns "" unless the set has exactly one element.
func (s architectureSet) getOnlyArchitecture() string {
	for architecture := range s {
		if len(s) == 1 && len(architecture) <= maxArchitectureBytes {
			return architecture
		}
	}
	return ""
}

const maxArchitectureBytes = 32
