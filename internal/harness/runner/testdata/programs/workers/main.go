// Workers passes a hash around a ring of goroutines, one of whose links is a TCP connection
// on loopback. It collects garbage in each step, and writes no file until its end.
package main

import (
	"crypto/sha256"
	"fmt"
	"io"
	"net"
	"os"
	"runtime"
	"strconv"
	"time"
)

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func main() {
	stepCount := requireValue(strconv.Atoi(os.Getenv("STEP_COUNT")))
	stepTime := requireValue(time.ParseDuration(os.Getenv("STEP_SECONDS") + "s"))
	fmt.Println("first step 0")
	listener := requireValue(net.Listen("tcp", "127.0.0.1:0"))
	client := requireValue(net.Dial("tcp", listener.Addr().String()))
	server := requireValue(listener.Accept())
	first := make(chan [sha256.Size]byte)
	last := first
	for range 8 {
		input, output := last, make(chan [sha256.Size]byte)
		last = output
		go func() {
			var history []byte
			for digest := range input {
				history = append(history, digest[:]...)
				time.Sleep(stepTime / 8)
				output <- sha256.Sum256(history)
			}
		}()
	}
	go func() {
		for digest := range last {
			requireValue(client.Write(digest[:]))
		}
	}()
	var digest [sha256.Size]byte
	for range stepCount {
		first <- digest
		requireValue(io.ReadFull(server, digest[:]))
		runtime.GC()
	}
	requireValue(fmt.Fprintf(requireValue(os.Create("result")), "%x\n", digest))
}
