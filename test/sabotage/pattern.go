package main

import (
	"regexp"
	"strings"
)

// pattern finds a safeguard's code as a rewrite may have left it: wrapped in other lines,
// and with its fields and methods reached through other variables. So "g.term" also
// finds "e.term" and "g.election.term". A match in the wrong place cannot pass, since
// the safeguard's test must still fail when it is broken.
type pattern struct {
	*regexp.Regexp
	owners []string // the variable that each group stands for
}

// pieces are a variable with its dot, white space, a selector or a word, or any other character.
var pieces = regexp.MustCompile(`([a-z]\w*)\.\b|(\s+)|\.?\w+|.`)

func patternOf(code string) (p pattern) {
	var expr strings.Builder
	for _, piece := range pieces.FindAllStringSubmatch(code, -1) {
		switch {
		case piece[1] != "":
			expr.WriteString(`\b((?:\w+\.)+)`)
			p.owners = append(p.owners, piece[0])
		case piece[2] != "":
			expr.WriteString(`\s+`)
		default:
			expr.WriteString(regexp.QuoteMeta(piece[0]))
		}
	}
	p.Regexp = regexp.MustCompile(expr.String())
	return p
}

// rename gives code the variables that the pattern has found in match.
func (p pattern) rename(code, match string) string {
	found := map[string]string{}
	for i, owner := range p.FindStringSubmatch(match)[1:] {
		found[p.owners[i]] = owner
	}
	return pieces.ReplaceAllStringFunc(code, func(piece string) string {
		if owner, ok := found[piece]; ok {
			return owner
		}
		return piece
	})
}
