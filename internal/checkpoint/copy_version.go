package checkpoint

import (
	"context"
	"fmt"
)

// CopyVersion stores the trees and the metadata of the version source as the verified version destination. It writes no chunk.
func (s *Store) CopyVersion(ctx context.Context, id ObjectID, source, destination Version) (_ Snapshot, err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("copy object %d version %s to %s: %w", id, source, destination, err)
		}
	}()
	o, stored, err := s.openVersion(id, source)
	if err != nil {
		return Snapshot{}, err
	}
	defer o.close()
	w := o.newWriter(0)
	defer w.close()
	return w.writeVersion(ctx, CaptureRequest{Object: id, Version: destination, Metadata: stored.Metadata}, nil, stored.manifests)
}
