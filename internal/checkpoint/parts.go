package checkpoint

import "context"

// partMetadata is the metadata of a part.
const partMetadata = "part"

// IsPart reports whether the version is a part: the beginning of a state tree
// whose capture was still in progress, with holes for the rest. Parts let the
// transfer and the restore of a large tree overlap its capture.
func (s Snapshot) IsPart() bool { return string(s.Metadata) == partMetadata }

// captureParts captures all but the last of request.PartCount equal shares of the
// tree, and commits a part after each.
func (t *treeCapture) captureParts(ctx context.Context, request CaptureRequest) error {
	for remainingCount := request.PartCount; remainingCount > 1; remainingCount-- {
		if err := t.captureSegments(ctx, len(t.segments)/remainingCount); err != nil {
			return err
		}
		version := Version{request.Version.Epoch, request.Version.Sequence - uint64(remainingCount-1)}
		part, err := newRecord(request.Object, version, []byte(partMetadata), [treeKindCount]*manifest{StateTree: t.newManifest()})
		if err == nil {
			err = t.writer.commit(part)
		}
		if err != nil {
			return err
		}
		request.OnPart(version)
	}
	return nil
}
