// Command tiler is a job that cuts an image into a pyramid of tiles, and commits
// each row of tiles as it goes. It uses only the standard library and the
// "umbra job" command.
package main

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"image"
	"image/color"
	"image/draw"
	_ "image/jpeg"
	"image/png"
	"io/fs"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"time"
)

const (
	progressPath = "progress.json"
	// checksumPath is a declared output of task.yaml. "sha256sum -c" reads it.
	checksumPath = "SHA256SUMS"
)

// progress is the job's state. Umbra resumes a cooperating job only from a state
// that it has committed, so plain writes suffice.
type progress struct {
	Level, Row int
	Checksums  string
}

func main() {
	tileSize := flag.Int("tile-size", 256, "edge of a tile in pixels")
	rowDelay := flag.Duration("row-delay", 0, "time to wait after each row, to leave time for a move")
	flag.Parse()
	if flag.NArg() != 1 || *tileSize < 1 {
		log.Fatal("usage: tiler [-tile-size PIXELS] [-row-delay DURATION] IMAGE")
	}
	if err := cutPyramid(flag.Arg(0), *tileSize, *rowDelay); err != nil {
		log.Fatal(err)
	}
}

func cutPyramid(imagePath string, tileSize int, rowDelay time.Duration) error {
	level, err := readImage(imagePath)
	if err != nil {
		return err
	}
	state, err := readProgress()
	if err != nil {
		return err
	}
	for range state.Level {
		level = halveImage(level)
	}
	for {
		for state.Row*tileSize < level.Rect.Dy() {
			if err := commitRow(level, tileSize, &state); err != nil {
				return err
			}
			fmt.Printf("level %d: committed row %d\n", state.Level, state.Row)
			time.Sleep(rowDelay)
		}
		if max(level.Rect.Dx(), level.Rect.Dy()) <= tileSize {
			return os.WriteFile(checksumPath, []byte(state.Checksums), 0o644)
		}
		level, state.Level, state.Row = halveImage(level), state.Level+1, 0
	}
}

// commitRow commits the next row of tiles together with the progress that records it.
func commitRow(level *image.RGBA, tileSize int, state *progress) error {
	if err := os.RemoveAll("tiles"); err != nil { // the previous row, which is committed
		return err
	}
	arguments := []string{"job", "commit-output"}
	for column := 0; column*tileSize < level.Rect.Dx(); column++ {
		var encoded bytes.Buffer
		bounds := image.Rect(0, 0, tileSize, tileSize).Add(image.Pt(column, state.Row).Mul(tileSize))
		path := fmt.Sprintf("tiles/%d/%d-%d.png", state.Level, column, state.Row)
		err := errors.Join(png.Encode(&encoded, level.SubImage(bounds)), os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, encoded.Bytes(), 0o644))
		if err != nil {
			return err
		}
		state.Checksums += fmt.Sprintf("%x  %s\n", sha256.Sum256(encoded.Bytes()), path)
		arguments = append(arguments, path)
	}
	state.Row++
	encoded, err := json.Marshal(state)
	if err == nil {
		err = os.WriteFile(progressPath, encoded, 0o644)
	}
	if err != nil {
		return err
	}
	commit := exec.Command("umbra", arguments...)
	commit.Stderr = os.Stderr
	return commit.Run()
}

func readProgress() (state progress, err error) {
	encoded, err := os.ReadFile(progressPath)
	if errors.Is(err, fs.ErrNotExist) {
		return state, nil
	}
	if err == nil {
		err = json.Unmarshal(encoded, &state)
	}
	return state, err
}

func readImage(path string) (*image.RGBA, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	decoded, _, err := image.Decode(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	converted := image.NewRGBA(image.Rectangle{Max: decoded.Bounds().Size()})
	draw.Draw(converted, converted.Rect, decoded, decoded.Bounds().Min, draw.Src)
	return converted, nil
}

// halveImage averages blocks of 2 by 2 pixels. An odd edge repeats its last pixel.
func halveImage(source *image.RGBA) *image.RGBA {
	width, height := source.Rect.Dx(), source.Rect.Dy()
	halved := image.NewRGBA(image.Rect(0, 0, (width+1)/2, (height+1)/2))
	for y := range halved.Rect.Dy() {
		for x := range halved.Rect.Dx() {
			var red, green, blue, alpha int
			for corner := range 4 {
				pixel := source.RGBAAt(min(2*x+corner%2, width-1), min(2*y+corner/2, height-1))
				red, green, blue, alpha = red+int(pixel.R), green+int(pixel.G), blue+int(pixel.B), alpha+int(pixel.A)
			}
			halved.SetRGBA(x, y, color.RGBA{uint8(red / 4), uint8(green / 4), uint8(blue / 4), uint8(alpha / 4)})
		}
	}
	return halved
}
