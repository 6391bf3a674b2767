package checkpoint

// readerPins are the packs of one object that open trees read. A slow
// download may outlast many versions, so unlike a user of the object it keeps no other pack.
type readerPins struct {
	readers map[*object]bool
	// isSweepPostponed is set once a sweep has run despite the readers.
	isSweepPostponed bool
}

// pinTree returns a private object for reading the chunks of m, which stays valid after o has closed. The caller must call unpinTree.
func (o *object) pinTree(m *manifest) *object {
	s := o.store
	reader := &object{store: s, id: o.id, directory: o.directory, index: map[Digest]location{}}
	copies := map[*pack]*pack{}
	for c := range m.iterateChunks() {
		stored, exists := o.findChunk(c.digest)
		if !exists {
			continue
		}
		if copies[stored.pack] == nil {
			copies[stored.pack] = &pack{store: s, number: stored.pack.number, path: stored.pack.path}
			reader.packs = append(reader.packs, copies[stored.pack])
		}
		stored.pack = copies[stored.pack]
		reader.index[c.digest] = stored
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.pins[o.id] == nil {
		s.pins[o.id] = &readerPins{readers: map[*object]bool{}}
	}
	s.pins[o.id].readers[reader] = true
	return reader
}

// unpinTree takes a result of pinTree, and deletes the packs that only it has kept.
func (s *Store) unpinTree(reader *object) {
	// No sweep runs while the object is open.
	o := s.acquireObject(reader.id)
	s.mutex.Lock()
	if pins := s.pins[o.id]; pins != nil {
		o.isSweepRequested = o.isSweepRequested || pins.isSweepPostponed
		if delete(pins.readers, reader); len(pins.readers) == 0 {
			delete(s.pins, o.id)
		}
	}
	s.mutex.Unlock()
	_ = o.close()
}

// postponePinnedPacks returns the paths of the packs that a sweep must leave to unpinTree.
func (o *object) postponePinnedPacks() map[string]bool {
	o.store.mutex.Lock()
	defer o.store.mutex.Unlock()
	paths := map[string]bool{}
	if pins := o.store.pins[o.id]; pins != nil {
		pins.isSweepPostponed = true
		for reader := range pins.readers {
			for _, p := range reader.packs {
				paths[p.path] = true
			}
		}
	}
	return paths
}

// closePacks closes the files of an object that has no concurrent user. A later read opens them again.
func (o *object) closePacks() {
	for _, p := range o.packs {
		if p.file != nil {
			p.file.Close()
			p.file = nil
		}
	}
}
