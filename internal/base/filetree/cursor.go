package filetree

import (
	"slices"

	"golang.org/x/sys/unix"
)

// Inode identifies a file on its machine.
type Inode struct{ Device, Number uint64 }

// GetInode returns the inode that status describes.
func GetInode(status *unix.Stat_t) Inode { return Inode{status.Dev, status.Ino} }

// cursor holds one directory of a tree open.
type cursor struct {
	root       int
	directory  *Directory
	descriptor int
	// inodes has one element for each depth below the root, down to directory.
	inodes []Inode
}

func (c *cursor) setDirectory(directory *Directory, descriptor int) {
	if c.directory != nil {
		unix.Close(c.descriptor)
	}
	c.directory, c.descriptor = directory, descriptor
	c.inodes = c.inodes[:directory.getDepth()]
}

func (c *cursor) reset() { c.setDirectory(nil, c.root) }

// moveTo ascends to the common ancestor of the cursor and target, and descends from there.
func (c *cursor) moveTo(target *Directory) error {
	var descent []*Directory
	for target != c.directory {
		if target.getDepth() > c.directory.getDepth() {
			descent, target = append(descent, target), target.parent
		} else {
			c.ascend()
		}
	}
	for _, child := range slices.Backward(descent) {
		descriptor, inode, err := openDirectory(c.descriptor, child.name)
		if err != nil {
			return err
		}
		c.inodes = append(c.inodes, inode)
		c.setDirectory(child, descriptor)
	}
	return nil
}

// ascend moves to the parent. If ".." is not the directory that the cursor came
// through, as after a rename, it might lead out of the tree, so the cursor moves to the root.
func (c *cursor) ascend() {
	parent := c.directory.parent
	if parent == nil {
		c.reset()
		return
	}
	descriptor, inode, err := openDirectory(c.descriptor, "..")
	if err != nil {
		c.reset()
		return
	}
	c.setDirectory(parent, descriptor)
	if inode != c.inodes[parent.depth-1] {
		c.reset()
	}
}

func openDirectory(parent int, name string) (descriptor int, _ Inode, err error) {
	if descriptor, err = unix.Openat(parent, name, directoryFlags|unix.O_NOFOLLOW, 0); err != nil {
		return 0, Inode{}, err
	}
	var status unix.Stat_t
	if err := unix.Fstat(descriptor, &status); err != nil {
		unix.Close(descriptor)
		return 0, Inode{}, err
	}
	return descriptor, GetInode(&status), nil
}
