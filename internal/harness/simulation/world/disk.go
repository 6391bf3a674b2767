package world

import (
	"errors"
	"io"
	"io/fs"
	"maps"
	"os"
	"path"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// sectorBytes is the unit that a power loss keeps or drops. It is far smaller than a
// real sector so that small writes tear too.
const sectorBytes = 32

// Disk is an in-memory file system that tracks what has been synced. It implements
// the part of vfs.FS that a write-ahead log uses; the other methods panic.
//
// Pebble's own crashable file system draws random numbers in map order, so a seed
// would not replay on it.
type Disk struct {
	vfs.FS
	world *World
	root  *inode
	// IsFull makes every write fail, after a part of it has been written.
	IsFull bool
	// operationLimit, if positive, counts down to a failure of all later changes.
	operationLimit int
	isOff          bool
}

type inode struct {
	data []byte
	// undoLog restores the synced contents when applied in reverse.
	undoLog []undoRecord
	// children is nil for a file.
	children, syncedChildren map[string]*inode
}

type undoRecord struct {
	offset, oldLength int
	length            int
	oldData           []byte
}

func newDirectory() *inode {
	return &inode{children: map[string]*inode{}, syncedChildren: map[string]*inode{}}
}

// NewDisk returns an empty disk.
func NewDisk(world *World) *Disk { return &Disk{world: world, root: newDirectory()} }

// FailAfter lets operationCount more changes succeed, and fails the later ones until
// Restart. It interrupts a sequence of file operations as a crash would.
func (d *Disk) FailAfter(operationCount int) { d.operationLimit = operationCount + 1 }

// Restart ends the effect of FailAfter.
func (d *Disk) Restart() { d.operationLimit, d.isOff = 0, false }

func (d *Disk) beginChange() error {
	if d.operationLimit > 0 {
		d.operationLimit--
		d.isOff = d.operationLimit == 0
	}
	if d.isOff {
		return syscall.EIO
	}
	return nil
}

// LosePower drops a random part of the unsynced sectors and directory entries.
func (d *Disk) LosePower() { d.root.losePower(d.world, DrawOne(d.world, 0, 0, 50, 90)) }

func (n *inode) losePower(world *World, keptPercent int) {
	if n.children == nil {
		n.dropUnsyncedSectors(world, keptPercent)
		return
	}
	names := slices.AppendSeq(slices.Collect(maps.Keys(n.children)), maps.Keys(n.syncedChildren))
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		if n.children[name] != n.syncedChildren[name] && !world.DrawPercent(keptPercent) {
			n.children[name] = n.syncedChildren[name]
		}
		if child := n.children[name]; child == nil {
			delete(n.children, name)
		} else {
			child.losePower(world, keptPercent)
		}
	}
	n.syncedChildren = maps.Clone(n.children)
}

func (n *inode) dropUnsyncedSectors(world *World, keptPercent int) {
	for _, undo := range slices.Backward(n.undoLog) {
		oldData := append(undo.oldData, make([]byte, undo.length-len(undo.oldData))...)
		for start := 0; start < undo.length && undo.offset+start < len(n.data); start += sectorBytes {
			if !world.DrawPercent(keptPercent) {
				copy(n.data[undo.offset+start:], oldData[start:min(start+sectorBytes, undo.length)])
			}
		}
		if !world.DrawPercent(keptPercent) {
			n.data = n.data[:min(len(n.data), undo.oldLength)]
		}
	}
	n.undoLog = nil
}

// Clone returns an independent copy of the present contents, all of it synced.
func (d *Disk) Clone() *Disk { return &Disk{world: d.world, root: d.root.clone()} }

func (n *inode) clone() *inode {
	if n.children == nil {
		return &inode{data: slices.Clone(n.data)}
	}
	clone := newDirectory()
	for name, child := range n.children {
		clone.children[name] = child.clone()
	}
	clone.syncedChildren = maps.Clone(clone.children)
	return clone
}

// CorruptFile flips a bit in a random file, truncates it, or deletes it.
func (d *Disk) CorruptFile() {
	directory := d.root
	for len(directory.children) > 0 {
		name := DrawOne(d.world, slices.Sorted(maps.Keys(directory.children))...)
		child := directory.children[name]
		if child.children != nil {
			directory = child
			continue
		}
		switch child.undoLog = nil; {
		case len(child.data) == 0 || d.world.DrawPercent(15):
			delete(directory.children, name)
			delete(directory.syncedChildren, name)
		case d.world.DrawPercent(20):
			child.data = child.data[:d.world.Random.IntN(len(child.data))]
		default:
			child.data[d.world.Random.IntN(len(child.data))] ^= 1 << d.world.Random.IntN(8)
		}
		return
	}
}

func (d *Disk) findInode(name string) (*inode, error) {
	node := d.root
	for part := range strings.SplitSeq(name, "/") {
		if part == "" || part == "." {
			continue
		}
		node = node.children[part]
		if node == nil {
			return nil, &fs.PathError{Op: "open", Path: name, Err: fs.ErrNotExist}
		}
	}
	return node, nil
}

// setEntry points name at node, or removes it if node is nil.
func (d *Disk) setEntry(name string, node *inode) error {
	parent, err := d.findInode(path.Dir(name))
	err = errors.Join(err, d.beginChange())
	if err != nil {
		return err
	}
	parent.children[path.Base(name)] = node
	if node == nil {
		delete(parent.children, path.Base(name))
	}
	return nil
}

// Create implements vfs.FS.
func (d *Disk) Create(name string, _ vfs.DiskWriteCategory) (vfs.File, error) {
	node := &inode{}
	return &file{disk: d, node: node}, d.setEntry(name, node)
}

// Open implements vfs.FS.
func (d *Disk) Open(name string, _ ...vfs.OpenOption) (vfs.File, error) {
	node, err := d.findInode(name)
	return &file{disk: d, node: node}, err
}

// OpenReadWrite implements vfs.FS for an existing file.
func (d *Disk) OpenReadWrite(name string, _ vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	return d.Open(name)
}

// OpenDir implements vfs.FS.
func (d *Disk) OpenDir(name string) (vfs.File, error) { return d.Open(name) }

// RemoveAll implements vfs.FS.
func (d *Disk) RemoveAll(name string) error { return d.setEntry(name, nil) }

// Rename implements vfs.FS.
func (d *Disk) Rename(oldName, newName string) error {
	node, err := d.findInode(oldName)
	if err != nil {
		return err
	}
	return errors.Join(d.setEntry(newName, node), d.setEntry(oldName, nil))
}

// MkdirAll implements vfs.FS.
func (d *Disk) MkdirAll(name string, mode os.FileMode) error {
	if _, err := d.findInode(name); err == nil {
		return nil
	}
	return errors.Join(d.MkdirAll(path.Dir(name), mode), d.setEntry(name, newDirectory()))
}

// List implements vfs.FS.
func (d *Disk) List(name string) ([]string, error) {
	node, err := d.findInode(name)
	if err != nil {
		return nil, err
	}
	return slices.Sorted(maps.Keys(node.children)), nil
}

// Stat implements vfs.FS.
func (d *Disk) Stat(name string) (vfs.FileInfo, error) {
	node, err := d.findInode(name)
	return fileInfo{node: node}, err
}

// PathJoin implements vfs.FS.
func (*Disk) PathJoin(parts ...string) string { return path.Join(parts...) }

// PathDir implements vfs.FS.
func (*Disk) PathDir(name string) string { return path.Dir(name) }

// file is an open file or directory of a Disk.
type file struct {
	vfs.File
	disk       *Disk
	node       *inode
	readOffset int64
}

type fileInfo struct {
	vfs.FileInfo
	node *inode
}

func (i fileInfo) Size() int64 { return int64(len(i.node.data)) }

func (f *file) Stat() (vfs.FileInfo, error) { return fileInfo{node: f.node}, nil }

func (f *file) Close() error { return nil }

func (f *file) Read(buffer []byte) (int, error) {
	count, err := f.ReadAt(buffer, f.readOffset)
	f.readOffset += int64(count)
	return count, err
}

func (f *file) ReadAt(buffer []byte, offset int64) (int, error) {
	count := copy(buffer, f.node.data[min(int(offset), len(f.node.data)):])
	if count < len(buffer) {
		return count, io.EOF
	}
	return count, nil
}

func (f *file) WriteAt(data []byte, offset int64) (count int, err error) {
	if err := f.disk.beginChange(); err != nil {
		return 0, err
	}
	if f.disk.IsFull {
		data, err = data[:f.disk.world.Random.IntN(len(data)+1)], syscall.ENOSPC
	}
	node, start := f.node, int(offset)
	oldLength, end := len(node.data), start+len(data)
	oldData := slices.Clone(node.data[min(start, oldLength):min(end, oldLength)])
	node.undoLog = append(node.undoLog, undoRecord{offset: start, oldLength: oldLength, length: len(data), oldData: oldData})
	node.data = append(node.data, make([]byte, max(0, end-oldLength))...)
	return copy(node.data[start:], data), err
}

func (f *file) Sync() error {
	if err := f.disk.beginChange(); err != nil {
		return err
	}
	f.node.undoLog, f.node.syncedChildren = nil, maps.Clone(f.node.children)
	return nil
}

func (f *file) SyncData() error { return f.Sync() }
