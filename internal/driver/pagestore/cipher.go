package pagestore

import "slices"

// encryptPages encrypts, in place, consecutive pages that are stored from start on.
func (s *Store) encryptPages(pages []byte, start location) {
	if s.Cipher != nil {
		transformPages(s.Cipher.Encrypt, pages, start)
	}
}

// decryptPages is the inverse of encryptPages.
func (s *Store) decryptPages(pages []byte, start location) {
	if s.Cipher != nil {
		transformPages(s.Cipher.Decrypt, pages, start)
	}
}

func transformPages(transform func(target, source []byte, sector uint64), pages []byte, start location) {
	for page := range slices.Chunk(pages, pageBytes) {
		transform(page, page, uint64(start))
		start++
	}
}
