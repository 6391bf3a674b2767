package main

import (
	"io/fs"
	"os"
)

// localTree is like os.DirFS, but accepts names that are not UTF-8. It is only for names from its own listings.
type localTree string

func (t localTree) Open(name string) (fs.File, error) { return os.Open(string(t) + "/" + name) }

func (t localTree) ReadLink(name string) (string, error) { return os.Readlink(string(t) + "/" + name) }

func (t localTree) Lstat(name string) (fs.FileInfo, error) { return os.Lstat(string(t) + "/" + name) }
