package directory

import (
	"fmt"

	"github.com/kobalt-orbital/umbra/internal/cluster/seal"
)

// releasedFormatVersion is the version of a cluster that may have a server of release 0.1.0.
const releasedFormatVersion = 1

// IsUpgraded reports whether every server knows the records and formats that followed release 0.1.0.
// It stays true, because a server of that release refuses such a directory.
func (d Directory) IsUpgraded() bool { return d.FormatVersion > releasedFormatVersion }

// Upgrade raises a directory that is being edited to FormatVersion.
func (d Directory) Upgrade() {
	if !d.IsUpgraded() {
		d.FormatVersion, d.SealingKeys = FormatVersion, [][]byte{seal.GenerateKey()}
	}
}

func (d Directory) validateSealingKeys() error {
	if d.IsUpgraded() != (len(d.SealingKeys) > 0) {
		return fmt.Errorf("format_version is %d with %d sealing_keys, expected keys from version %d on", d.FormatVersion, len(d.SealingKeys), FormatVersion)
	}
	for index, key := range d.SealingKeys {
		if len(key) != seal.KeyBytes {
			return fmt.Errorf("sealing_keys[%d] has %d bytes, expected %d", index, len(key), seal.KeyBytes)
		}
	}
	return nil
}
