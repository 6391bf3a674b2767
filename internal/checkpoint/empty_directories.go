package checkpoint

import (
	"io/fs"
	"os"
	"path"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "github.com/kobalt-orbital/umbra/internal/checkpoint/checkpointpb"
)

// ListEmptyDirectories returns the paths of the tree's directories that have no entry.
func (r *RemoteTree) ListEmptyDirectories() (paths []string, err error) {
	_, err = r.sendQuery(&pb.Query{ListsEmptyDirectories: true}, func(payload []byte) error {
		list := &pb.FileList{}
		if proto.Unmarshal(payload, list) != nil {
			return r.stream.newProtocolError("a malformed directory list")
		}
		for _, directory := range list.EmptyDirectories {
			paths = append(paths, string(directory))
		}
		return nil
	})
	return paths, err
}

// ListEmptyDirectories is [RemoteTree.ListEmptyDirectories].
func (l *LocalTree) ListEmptyDirectories() ([]string, error) { return l.tree.listEmptyDirectories() }

func writeDirectoryList(output pacedWriter, tree fileTree) error {
	paths, err := tree.listEmptyDirectories()
	if err != nil {
		return err
	}
	for batch := range slices.Chunk(paths, filesPerFrame) {
		list := &pb.FileList{}
		for _, directory := range batch {
			list.EmptyDirectories = append(list.EmptyDirectories, []byte(directory))
		}
		payload, err := proto.Marshal(list)
		if err == nil {
			_, err = output.Write(payload)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (t *storedTree) listEmptyDirectories() (paths []string, _ error) {
	hasChild := map[*entry]bool{}
	for _, e := range slices.Backward(t.manifest.getEntries()) {
		hasChild[e.parent] = true
		if e.kind == kindDirectory && !hasChild[e] {
			paths = append(paths, e.getPath())
		}
	}
	return paths, nil
}

func (d plainDirectory) listEmptyDirectories() (paths []string, _ error) {
	err := fs.WalkDir(os.DirFS(string(d)), ".", func(name string, entry fs.DirEntry, err error) error {
		if last := len(paths) - 1; last >= 0 && paths[last] == path.Dir(name) {
			paths = paths[:last]
		}
		if err == nil && entry.IsDir() && name != "." {
			paths = append(paths, name)
		}
		return err
	})
	return paths, classifyMissingFile(err)
}
