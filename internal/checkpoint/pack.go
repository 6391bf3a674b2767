package checkpoint

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"sync"

	"golang.org/x/sys/unix"
)

const (
	// packMagic ends in the format version.
	packMagic       = "UMBRAPK1"
	packSuffix      = ".pack"
	packEntrySize   = digestSize + 4
	packTrailerSize = 4 + digestSize + len(packMagic)
	// A pack is sealed at this size, while the next one is being written.
	targetPackBytes = 32 << 20
	writebackBytes  = 4 << 20
)

// pack is a file of concatenated chunks:
//
//	chunks | per chunk: digest, size (uint32) | chunk count (uint32) | index digest | magic
type pack struct {
	store     *Store
	number    uint64
	path      string
	chunks    []chunk
	dataBytes int64
	isPaced   bool

	openMutex sync.Mutex
	file      *os.File
}

// location is where a chunk is stored.
type location struct {
	pack   *pack
	offset int64
	size   int
}

// openFile returns the pack's file, which stays open until the object closes.
func (p *pack) openFile() (storedFile, error) {
	p.openMutex.Lock()
	defer p.openMutex.Unlock()
	if p.file != nil {
		return storedFile{p.file, p.store}, nil
	}
	opened, err := p.store.openStoredFile(p.path)
	p.file = opened.File
	return opened, err
}

// appendTo appends the chunk at this location to destination, without verifying it.
func (l location) appendTo(destination []byte) ([]byte, error) {
	file, err := l.pack.openFile()
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: %w", err, ErrCorrupt)
	}
	start := len(destination)
	destination = slices.Grow(destination, l.size)[:start+l.size]
	if err == nil {
		_, err = file.ReadAt(destination[start:], l.offset)
	}
	return destination, classifyReadError(err)
}

// appendChunks writes chunks, whose concatenation is data, to an unsealed pack. It returns their offset.
func (p *pack) appendChunks(chunks []chunk, data []byte) (offset int64, err error) {
	offset = p.dataBytes
	if _, err := p.file.Write(data); err != nil {
		return 0, err
	}
	p.chunks = append(p.chunks, chunks...)
	p.dataBytes += int64(len(data))
	// The disk works while the pack fills, so that sealing it has little left to wait for.
	if end := p.dataBytes / writebackBytes * writebackBytes; end > offset && !p.isPaced {
		err = os.NewSyscallError("sync_file_range", unix.SyncFileRange(int(p.file.Fd()), 0, end, unix.SYNC_FILE_RANGE_WRITE))
	}
	return offset, err
}

// seal appends the index, verifies the whole file from the disk and gives it
// its final name.
func (p *pack) seal() error {
	index := make([]byte, 0, len(p.chunks)*packEntrySize+packTrailerSize)
	for _, c := range p.chunks {
		index = binary.LittleEndian.AppendUint32(append(index, c.digest[:]...), uint32(c.size))
	}
	digest := computeDigest(index)
	index = binary.LittleEndian.AppendUint32(index, uint32(len(p.chunks)))
	if _, err := p.file.Write(append(append(index, digest[:]...), packMagic...)); err != nil {
		return err
	}
	if err := p.writeBackGradually(); err != nil {
		return err
	}
	if err := p.store.syncAndEvict(p.file); err != nil {
		return err
	}
	if err := p.verify(); err != nil {
		return fmt.Errorf("read back %s: %w", p.path, err)
	}
	return os.Rename(p.file.Name(), p.path)
}

func (p *pack) verify() error {
	scratch := acquireBuffer()
	defer scratch.release()
	var offset int64
	for queue := (&chunkQueue{chunks: p.chunks}); len(queue.chunks) > 0; {
		batch := queue.takeBatch(pacedRequestBytes)
		data := scratch.resize(int(sumChunkSizes(batch)))
		err := p.runDiskRequest(len(data), func() error {
			_, err := p.file.ReadAt(data, offset)
			return err
		})
		if err != nil {
			return classifyReadError(err)
		}
		if err := verifyChunks(batch, data); err != nil {
			return err
		}
		offset += int64(len(data))
	}
	stored, err := readPackIndex(storedFile{p.file, p.store})
	if err == nil && !slices.Equal(stored, p.chunks) {
		return fmt.Errorf("pack index differs from the one written: %w", ErrCorrupt)
	}
	return err
}

// loadIndex reads the chunk list of a sealed pack.
func (p *pack) loadIndex() error {
	file, err := p.store.openStoredFile(p.path)
	if err != nil {
		return err
	}
	defer file.Close()
	p.chunks, err = readPackIndex(file)
	p.dataBytes = sumChunkSizes(p.chunks)
	return err
}

func readPackIndex(file storedFile) ([]chunk, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	var trailer [packTrailerSize]byte
	trailerOffset := info.Size() - int64(packTrailerSize)
	if _, err := file.ReadAt(trailer[:], max(0, trailerOffset)); err != nil {
		return nil, classifyReadError(err)
	}
	indexSize := int64(binary.LittleEndian.Uint32(trailer[:])) * packEntrySize
	if string(trailer[4+digestSize:]) != packMagic || indexSize > trailerOffset {
		return nil, fmt.Errorf("pack %s has an invalid trailer: %w", file.Name(), ErrCorrupt)
	}
	index := make([]byte, indexSize)
	if _, err := file.ReadAt(index, trailerOffset-indexSize); err != nil {
		return nil, classifyReadError(err)
	}
	if computeDigest(index) != Digest(trailer[4:]) {
		return nil, fmt.Errorf("index of pack %s does not match its digest: %w", file.Name(), ErrCorrupt)
	}
	chunks := make([]chunk, 0, indexSize/packEntrySize)
	for entry := range slices.Chunk(index, packEntrySize) {
		chunks = append(chunks, chunk{Digest(entry), int(binary.LittleEndian.Uint32(entry[digestSize:]))})
	}
	return chunks, nil
}
