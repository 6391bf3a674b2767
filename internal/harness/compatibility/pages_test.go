package compatibility

import (
	"bytes"
	"os"
	"path/filepath"

	"github.com/kobalt-orbital/umbra/internal/driver/pagestore"
)

// A whole process image needs the libraries and the CPU that it was saved on, so a release stores only an image's pages.

// makePages returns a page filled with each of values.
func makePages(values ...byte) (pages []byte) {
	for _, value := range values {
		pages = append(pages, bytes.Repeat([]byte{value}, 4096)...)
	}
	return pages
}

// storedPages repeats a page, has one of zeros, and keeps some of an earlier image.
var storedPages = makePages(1, 0, 3, 3, 4)

func (c storedCluster) recordPages(content string) {
	store := pagestore.New(filepath.Join(content, "pages"))
	c.require(store.Update(bytes.NewReader(makePages(1, 2, 3)), 1<<20))
	c.require(store.Update(bytes.NewReader(storedPages), 1<<20))
}

func (c storedCluster) checkPages(content string) {
	file, err := os.Create(filepath.Join(c.t.TempDir(), "pages.img"))
	c.require(err)
	defer file.Close()
	c.require(pagestore.New(filepath.Join(content, "pages")).Assemble(file))
	if actual, err := os.ReadFile(file.Name()); !bytes.Equal(actual, storedPages) {
		c.t.Errorf("the image has %d bytes (error %v) that differ from the %d stored", len(actual), err, len(storedPages))
	}
}
