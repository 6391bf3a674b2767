// Command mosaic renders the Mandelbrot set in tiles, and merges the tiles into one image.
//
//	mosaic tile     writes tile.png, the tile with the index $UMBRA_ARRAY_INDEX
//	mosaic merge    writes mosaic.png from $UMBRA_INPUT_DIR/*/tile.png
package main

import (
	"errors"
	"fmt"
	"image"
	"image/color"
	"image/draw"
	"image/png"
	"log"
	"os"
	"path/filepath"
	"strconv"
	"strings"
)

const (
	columnCount, rowCount = 20, 10
	tileSize              = 64
	maxIterations         = 255
)

func main() {
	commands := map[string]func() error{"tile": renderTile, "merge": mergeTiles}
	if len(os.Args) != 2 || commands[os.Args[1]] == nil {
		log.Fatal("usage: mosaic tile|merge")
	}
	if err := commands[os.Args[1]](); err != nil {
		log.Fatal(err)
	}
}

func getTileBounds(index int) image.Rectangle {
	return image.Rect(0, 0, tileSize, tileSize).Add(image.Pt(index%columnCount, index/columnCount).Mul(tileSize))
}

func renderTile() error {
	index, err := strconv.Atoi(os.Getenv("UMBRA_ARRAY_INDEX"))
	if err != nil {
		return fmt.Errorf("UMBRA_ARRAY_INDEX: %w", err)
	}
	const scale = 2.4 / (rowCount * tileSize)
	tile := image.NewGray(getTileBounds(index))
	for y := tile.Rect.Min.Y; y < tile.Rect.Max.Y; y++ {
		for x := tile.Rect.Min.X; x < tile.Rect.Max.X; x++ {
			point, iterationCount := complex(float64(x)*scale-3, float64(y)*scale-1.2), 0
			for z := 0i; real(z)*real(z)+imag(z)*imag(z) < 4 && iterationCount < maxIterations; z = z*z + point {
				iterationCount++
			}
			tile.SetGray(x, y, color.Gray{Y: uint8(8 * iterationCount)})
		}
	}
	fmt.Println(os.Getenv("UMBRA_TASK_ID"), "covers", tile.Rect)
	return writeImage("tile.png", tile)
}

// mergeTiles takes each tile's index from the name of its directory, which is the ID of its task.
func mergeTiles() error {
	paths, err := filepath.Glob(filepath.Join(os.Getenv("UMBRA_INPUT_DIR"), "*", "tile.png"))
	if err != nil || len(paths) != columnCount*rowCount {
		return errors.Join(err, fmt.Errorf("found %d tiles, expected %d", len(paths), columnCount*rowCount))
	}
	mosaic := image.NewGray(image.Rect(0, 0, columnCount*tileSize, rowCount*tileSize))
	for _, path := range paths {
		directory := filepath.Dir(path)
		index, indexErr := strconv.Atoi(directory[strings.LastIndexByte(directory, '-')+1:])
		tile, err := readImage(path)
		if err := errors.Join(indexErr, err); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		draw.Draw(mosaic, getTileBounds(index), tile, image.Point{}, draw.Src)
	}
	return writeImage("mosaic.png", mosaic)
}

func readImage(path string) (image.Image, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return png.Decode(file)
}

func writeImage(path string, content image.Image) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(png.Encode(file, content), file.Close())
}
