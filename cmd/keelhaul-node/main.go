// Keelhaul-node is a node that has no actors of its own, for those that are written in Python or TypeScript.
//
//	keelhaul-node dev app.py                           a cluster on this machine
//	keelhaul-node serve --worker "python app.py" ...   one node of a real one
package main

import (
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/keelhaul/keelhaul"
	"github.com/keelhaul/keelhaul/actortest"
)

func main() {
	if len(os.Args) != 2 || os.Args[1] != "world" { // which only the libraries run
		keelhaul.App{Setup: needWorker}.Main()
	}
	err := actortest.ServeWorker(struct {
		io.Reader
		io.Writer
	}{os.Stdin, os.Stdout})
	if err != nil {
		fmt.Fprintln(os.Stderr, "keelhaul-node:", err)
		os.Exit(1)
	}
}

// needWorker keeps a node from hosting shards whose actors it knows nothing of.
func needWorker(n *keelhaul.Node) error {
	if n.Worker == "" {
		return errors.New(`this program has no actors of its own: give it --worker "python3 app.py", or run "dev app.py"`)
	}
	return nil
}
