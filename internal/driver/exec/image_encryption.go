package exec

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/pbkdf2"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"io"
	"os"
	"path/filepath"

	"golang.org/x/crypto/xts"
)

const (
	// keyIterationCount slows the guessing of a weak secret from an image.
	keyIterationCount = 600_000
	aesKeyBytes       = 32
)

// imageKeys encrypts the image of a job with secrets, which its memory contains. The keys derive from those secrets, so only
// a cell that is given the job can read its image. The digests of the checkpoint protect the image's integrity.
// The zero value encrypts nothing.
type imageKeys struct {
	// pages is XTS because instances that resume from one image write different pages to the same locations.
	pages *xts.Cipher
	files cipher.Block
}

// deriveImageKeys takes the KeySalt of a manifest, which is empty if the image is not encrypted.
func deriveImageKeys(secrets map[string]string, salt string) (imageKeys, error) {
	if salt == "" {
		return imageKeys{}, nil
	}
	password, _ := json.Marshal(secrets) // It cannot fail, and sorts the names.
	rootKey, err := pbkdf2.Key(sha256.New, string(password), []byte(salt), keyIterationCount, sha256.Size)
	if err != nil {
		return imageKeys{}, err
	}
	keys, err := hkdf.Expand(sha256.New, rootKey, "umbra process image", 3*aesKeyBytes)
	if err != nil {
		return imageKeys{}, err
	}
	pages, pagesErr := xts.NewCipher(aes.NewCipher, keys[aesKeyBytes:])
	files, filesErr := aes.NewCipher(keys[:aesKeyBytes])
	return imageKeys{pages, files}, errors.Join(pagesErr, filesErr)
}

// saveFile creates the image's file at path from what write puts into its argument. An encrypted file is an IV and a CTR stream.
func (k imageKeys) saveFile(path string, write func(*os.File) error) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if k.files == nil {
		return write(file)
	}
	plaintext, err := os.CreateTemp(filepath.Dir(path), "")
	if err != nil {
		return err
	}
	defer plaintext.Close()
	if err := os.Remove(plaintext.Name()); err != nil {
		return err
	}
	if err := write(plaintext); err != nil {
		return err
	}
	iv := make([]byte, aes.BlockSize)
	rand.Read(iv)
	_, seekErr := plaintext.Seek(0, io.SeekStart)
	_, headerErr := file.Write(iv)
	_, err = io.Copy(file, cipher.StreamReader{S: cipher.NewCTR(k.files, iv), R: plaintext})
	return errors.Join(seekErr, headerErr, err)
}

// unpackFile creates targetPath with what was passed to saveFile for path.
func (k imageKeys) unpackFile(path, targetPath string) error {
	if k.files == nil {
		return os.Link(path, targetPath)
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	iv := make([]byte, aes.BlockSize)
	if _, err := io.ReadFull(file, iv); err != nil {
		return err
	}
	target, err := os.Create(targetPath)
	if err != nil {
		return err
	}
	_, err = io.Copy(target, cipher.StreamReader{S: cipher.NewCTR(k.files, iv), R: file})
	return errors.Join(err, target.Close())
}
