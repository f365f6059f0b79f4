package program

import (
	"encoding/json"
	"fmt"
	"io"
	"text/tabwriter"
)

// Print writes a command's result: the document as JSON, or else what human writes, with its tab-separated cells lined up.
func Print(out io.Writer, asJSON bool, document any, human func(w io.Writer)) error {
	if asJSON {
		encoder := json.NewEncoder(out)
		encoder.SetIndent("", "  ")
		return encoder.Encode(document)
	}
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	human(w)
	return w.Flush()
}

// Row writes one line of a table.
func Row(w io.Writer, cells ...any) {
	for i, cell := range cells {
		if i > 0 {
			fmt.Fprint(w, "\t")
		}
		if cell == "" {
			cell = "-"
		}
		fmt.Fprint(w, cell)
	}
	fmt.Fprintln(w)
}

// Count writes a number with its noun: "1 node", "3 nodes".
func Count(n int, noun string) string {
	if n == 1 {
		return "1 " + noun
	}
	return fmt.Sprintf("%d %ss", n, noun)
}
