package main

import (
	"fmt"
	"os"
	"path/filepath"
)

// Fatality is a way to end the process that Go cannot recover from, or none.
type Fatality string

// strike first leaves the message's serial in a file named for the process, so
// that the audit knows the cause of a death without asking the runtime.
func (f Fatality) strike(serial int64) {
	if f == "" {
		return
	}
	if err := os.WriteFile(filepath.Join(*hazards, fmt.Sprint("death-", os.Getpid())), fmt.Append(nil, serial), 0o644); err != nil {
		panic(err)
	}
	switch f {
	case "exit":
		os.Exit(7)
	case "overflow":
		descend(0)
	case "goroutine":
		go panic("on purpose")
		select {}
	}
}

//go:noinline
func descend(depth int) byte {
	var frame [4096]byte
	if frame[depth%len(frame)] = 1; depth < 0 {
		return 0
	}
	return descend(depth+1) + frame[(depth+1)%len(frame)]
}
