package process

import (
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

// LogFlags are how a node logs.
type LogFlags struct {
	level slog.Level
	json  bool
}

// AddTo gives a command the flags.
func (l *LogFlags) AddTo(cmd *cobra.Command) {
	cmd.Flags().TextVar(&l.level, "log-level", slog.LevelInfo, "the least `level` to log: debug, info, warn or error")
	cmd.Flags().BoolVar(&l.json, "log-json", false, "log JSON instead of text")
}

// Logger writes to [Stderr], as the flags say.
func (l *LogFlags) Logger() *slog.Logger {
	// Or Go would end the process at its first line after the log's reader has gone.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	options := &slog.HandlerOptions{Level: l.level}
	log := slog.New(slog.NewTextHandler(Stderr, options))
	if l.json {
		log = slog.New(slog.NewJSONHandler(Stderr, options))
	}
	Stderr.onResume(func(dropped int) {
		log.Warn("standard error was not read for a while, and lines were dropped", "lines", dropped)
	})
	return log
}
