package main

import (
	"io"

	"github.com/keelhaul/keelhaul/internal/node/program"
)

// print writes a command's result, for people or with --json.
func (c *cli) print(document any, human func(w io.Writer)) error {
	return program.Print(c.out, c.json, document, human)
}

func row(w io.Writer, cells ...any) { program.Row(w, cells...) }

func count(n int, noun string) string { return program.Count(n, noun) }
