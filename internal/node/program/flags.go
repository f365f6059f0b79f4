package program

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/keelhaul/keelhaul/internal/base/setting"
)

// Foreign annotates a flag of the application's, whose text is for its own parser to judge.
const Foreign = "foreign"

// ReadAsTyped has the flags of every command read by package setting, wherever their values come from.
// The args are the command line. The verbatim flags hold users' data, such as keys, in which any text may be meant.
func ReadAsTyped(cmd *cobra.Command, args []string, verbatim ...string) {
	cmd.LocalFlags().VisitAll(func(f *pflag.Flag) {
		if f.Annotations[Foreign] == nil {
			f.Value = &typedValue{Value: f.Value, cmd: cmd, args: args, verbatim: slices.Contains(verbatim, f.Name)}
			if f.DefValue == "[]" || f.DefValue == "0s" { // the help omits these only for pflag's own types
				f.DefValue = ""
			}
		}
	})
	cmd.SetFlagErrorFunc(func(_ *cobra.Command, err error) error { return reworded(err) })
	if check := cmd.Args; check != nil {
		cmd.Args = func(cmd *cobra.Command, rest []string) error { return explainSwitch(cmd, args, check(cmd, rest)) }
	}
	for _, sub := range cmd.Commands() {
		ReadAsTyped(sub, args, verbatim...)
	}
}

// explainSwitch gives the cause of an argument too many, if that is as in "--insecure false".
func explainSwitch(cmd *cobra.Command, args []string, err error) error {
	for i := 1; err != nil && i < len(args); i++ {
		name, isFlag := strings.CutPrefix(args[i-1], "--")
		if _, other := setting.Bool(args[i]); other == nil && isFlag && cmd.Flag(name) != nil && cmd.Flag(name).NoOptDefVal != "" {
			return fmt.Errorf("%w; to give a switch a value, write --%s=%s", err, name, args[i])
		}
	}
	return err
}

// reworded puts a flag's name and text before the error of its [typedValue].
func reworded(err error) error {
	if bad, ok := errors.AsType[*pflag.InvalidValueError](err); ok && bad.GetFlag().Annotations[Foreign] == nil {
		return fmt.Errorf("--%s %q %w", bad.GetFlag().Name, bad.GetValue(), bad.Unwrap())
	}
	return err
}

// typedValue hands a flag's own parser only text that it cannot misread.
type typedValue struct {
	pflag.Value
	cmd      *cobra.Command
	args     []string
	verbatim bool
	given    []string
}

func (v *typedValue) Set(text string) error {
	// With $ID unset, "--id $ID --dry-run" would be a real run.
	if name, ok := strings.CutPrefix(text, "--"); ok && slices.Contains(v.args, text) {
		if name, _, _ = strings.Cut(name, "="); !v.verbatim || v.cmd.Flag(name) != nil {
			return errors.New("has no value, and would take the next flag for one; if that is meant, join them with =")
		}
	}
	text, err := v.plain(text)
	if err != nil {
		return err
	}
	v.given = append(v.given, text)
	return v.Value.Set(text)
}

func (v *typedValue) plain(text string) (string, error) {
	switch kind := v.Type(); {
	case kind == "bool":
		return printed(setting.Bool(text))
	case kind == "int", kind == "int64":
		return printed(setting.Int(text))
	case kind == "uint32", kind == "uint64":
		return printed(setting.Uint(text))
	case kind == "float64":
		return printed(setting.Float(text))
	case kind == "duration":
		return printed(setting.Duration(text))
	case v.verbatim, kind == "stringArray":
		return text, nil
	case kind == "string":
		return text, setting.CheckLiteral(text)
	case kind == "stringSlice":
		return plainList(text)
	}
	return setting.Trim(text), nil
}

// plainList puts commas alone between names. An empty one stays, to be refused: a variable may have been unset.
func plainList(text string) (string, error) {
	parts := strings.Split(text, ",")
	for i, part := range parts {
		parts[i] = strings.Join(setting.List(part), ",")
		if err := setting.CheckLiteral(parts[i]); err != nil {
			return "", err
		}
	}
	return strings.Join(parts, ","), nil
}

func printed[T any](value T, err error) (string, error) { return fmt.Sprint(value), err }

// NotEmpty refuses those of the named flags that are given with nothing in them, as by "$NAME" with that
// variable unset. It is for flags whose absence means something else, such as everything.
func NotEmpty(flags *pflag.FlagSet, names ...string) error {
	for _, name := range names {
		if slices.Contains(given(flags, name), "") {
			return fmt.Errorf("--%s is empty; give it a value, or leave it out", name)
		}
	}
	return nil
}

// NotTwice refuses those of the named flags that are given two values. It is for flags that
// choose what to act on, where the second may be meant as well as the first, and would replace it.
func NotTwice(flags *pflag.FlagSet, names ...string) error {
	for _, name := range names {
		if texts := slices.Compact(slices.Clone(given(flags, name))); len(texts) > 1 {
			return fmt.Errorf("--%s takes one value, and is given %q and %q", name, texts[0], texts[1])
		}
	}
	return nil
}

func given(flags *pflag.FlagSet, name string) []string {
	if f := flags.Lookup(name); f != nil {
		if v, ok := f.Value.(*typedValue); ok {
			return v.given
		}
	}
	return nil
}
