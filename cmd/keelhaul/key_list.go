package main

import (
	"fmt"
	"regexp"
	"strings"
	"unicode"

	"github.com/keelhaul/keelhaul/internal/base/setting"
)

// listedKey is a key that a service has had, and where the operator's files first have it.
type listedKey struct {
	Key  string `json:"key"`
	File string `json:"file"`
	Line int    `json:"line"`
}

// keyList is the keys in some files, each once, in their order.
type keyList struct {
	keys   []listedKey
	wanted map[string]bool // those of them that the cluster has not been seen to know
	notes  []string        // of what was passed over
}

var (
	keyForm = regexp.MustCompile(`^[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}$`)
	// headingForm has no digit, so it cannot be a damaged key, or another id of the service's.
	headingForm = regexp.MustCompile(`^[\pL _-]+$`)
	lineEnds    = strings.NewReplacer("\r\n", "\n", "\r", "\n")
)

func readKeyList(paths []string) (*keyList, error) {
	list := &keyList{wanted: map[string]bool{}}
	for _, path := range paths {
		text, err := setting.ReadFile(path)
		if err != nil {
			return nil, usagef("cannot read the keys: %v", err)
		} else if err := list.add(path, string(text)); err != nil {
			return nil, err
		}
	}
	return list, nil
}

// add takes a file that has a key on each line, perhaps below a heading. It never passes over anything that may be a key.
func (l *keyList) add(file, text string) error {
	number, first, heading, hasKey := 0, true, "", false
	for line := range strings.Lines(lineEnds.Replace(text)) {
		number++
		cell := strings.TrimFunc(line, surroundsKey)
		key := strings.ToLower(cell)
		switch {
		case cell == "":
			continue
		case l.wanted[key]:
			hasKey = true
		case keyForm.MatchString(key):
			l.keys, l.wanted[key], hasKey = append(l.keys, listedKey{key, file, number}), true, true
		case first && headingForm.MatchString(cell):
			heading = key
			l.notes = append(l.notes, fmt.Sprintf("%s, line %d: %.60q is taken for a heading.", file, number, cell))
		default:
			const why = "%s, line %d: %.80q is not the key of a call; " +
				"give one key on each line, in the form of a UUID, and no other column"
			return usagef(why, file, number, cell)
		}
		first = false
	}
	if !hasKey && heading != "key" { // "Unauthorized" and "null" have the form of a heading
		const why = "%s is empty of keys, as a failed export leaves it; " +
			"if the service has had none, put only the word \"key\" in the file"
		return usagef(why, file)
	}
	return nil
}

// surroundsKey is true of what editors, spreadsheets and jq put around a value. Joined files have byte-order marks there.
func surroundsKey(r rune) bool {
	return unicode.IsSpace(r) || strings.ContainsRune("\"'“”‘’,;[]\ufeff", r)
}
