// Package commands has "dev" and "schema", which every program with actors gets beside "serve".
package commands

import (
	"flag"
	"fmt"

	"github.com/spf13/pflag"

	"github.com/keelhaul/keelhaul/internal/node/program"
)

// AddOwnFlags adds the application's flags, if any, to a command's. It returns an error for one whose name
// is taken, which would keep its default in silence while its value went to the runtime.
func AddOwnFlags(flags *flag.FlagSet, to *pflag.FlagSet, given func(name, text string)) (clash error) {
	if flags == nil {
		return nil
	}
	flags.VisitAll(func(own *flag.Flag) {
		if to.Lookup(own.Name) != nil {
			clash = fmt.Errorf("the program's flag --%s has the name of one of Keelhaul's: give it another in App.Flags", own.Name)
			return
		}
		f := pflag.PFlagFromGoFlag(own)
		f.Annotations = map[string][]string{program.Foreign: {}}
		if given != nil {
			f.Value = notedValue{f.Value, func(text string) { given(own.Name, text) }}
		}
		to.AddFlag(f)
	})
	to.AddGoFlagSet(flags) // adds no more, but has the set marked as parsed
	return clash
}

// notedValue tells of each text that a flag is given. What its String returns need not be one that Set takes.
type notedValue struct {
	pflag.Value
	note func(text string)
}

func (v notedValue) Set(text string) error {
	v.note(text)
	return v.Value.Set(text)
}
