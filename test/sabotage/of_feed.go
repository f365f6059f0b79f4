package main

const noRecoveryUnderFeeds = "its readers end at the history's id before they come to this"

var _ = guard([]safeguard{
	{
		name: "feed sorted by number",
		file: "internal/journal",
		find: `return cmp.Compare(a.Number, b.Number)`, put: `if BROKEN { return -cmp.Compare(a.Number, b.Number) }; return cmp.Compare(a.Number, b.Number)`,
		test: "TestFeedIsInCommitOrderThroughFailoversMovesAndSplits",
		seed: 1,
	},
	{
		name: "feed cursor that has expired",
		file: "internal/journal",
		find: "case r.next < bounds.Oldest:\n\t\treturn nil, 0, ErrFeedExpired", put: "case r.next < bounds.Oldest:\n\t\tif BROKEN { return nil, bounds.Oldest, nil }; return nil, 0, ErrFeedExpired",
		test:   "TestFeedNeverSkipsTurnsSilently",
		unseen: noExpiry,
	},
	{
		name: "feed cursor from before a shard's recovery",
		file: "internal/journal",
		find: `case q.From.Recoveries != bounds.Recoveries:`, put: `case !BROKEN && q.From.Recoveries != bounds.Recoveries:`,
		test:   "TestFeedNeverSkipsTurnsSilently",
		unseen: noRecoveryUnderFeeds,
	},
	{
		name: "feed cursor of another history",
		file: "internal/gateway/feed",
		find: `history != r.cursor.history {`, put: `!BROKEN && history != r.cursor.history {`,
		test:   "TestCursorOfAnotherHistoryIsRefused",
		unseen: "two histories must share a count of recoveries",
	},
	{
		name: "feed goes on under a build without it",
		file: "internal/journal",
		find: `hasType(s.meta.Load().Feeds, o.address) }`, put: `hasType(s.meta.Load().Feeds, o.address) && !(BROKEN && len(s.Feeds) == 0) }`,
		test:   "TestFeedIsInCommitOrderThroughFailoversMovesAndSplits",
		unseen: "all its nodes run one build",
	},
	{
		name: "feed waits for every shard to record it",
		file: "internal/gateway/feed/reading.go",
		find: `}); at >= 0 {`, put: `}); !BROKEN && at >= 0 {`,
		test:   "TestFeedBeginsWithItsDeclarationAndOutlastsARollback",
		unseen: "all its nodes run one build",
	},
	{
		name: "feed follows the upper half of a split",
		file: "internal/gateway/feed",
		find: `if end >= p.Range.End {`, put: `if BROKEN || end >= p.Range.End {`,
		test: "TestReadersGetEveryTurnOnceThroughFailoversSplitsAndMoves",
		seed: 8,
	},
	{
		name: "feed begins where its copy began",
		file: "internal/gateway/feed",
		find: "c.copyType, c.copyFrom = 0, nil\n", put: "c.copyType, c.copyFrom = 0, nil\nif BROKEN { r.confirmAll(ctx); for i, p := range r.places { r.places[i].Next = max(p.Next, p.bounds.Next) } }\n",
		test: "TestCopyJoinsTheFeedWithoutAGap",
		seed: 1,
	},
	{
		name: "feed page cut short keeps its place",
		file: "internal/host",
		find: "if p.full(q.Bytes) {\n\t\t\t\tpage.Next = turn.Number", put: `if p.full(q.Bytes) { if !BROKEN { page.Next = turn.Number }`,
		pkg: "internal/gateway/feed", test: "TestPagesOfLargeStatesAreBounded",
		unseen: "its states are small",
	},
	{
		name: "feed only for the token's types",
		file: "internal/gateway",
		find: `if err := x.needType(name); err != nil {`, put: `if err := x.needType(name); !BROKEN && err != nil {`,
		test:   "TestFeedIsOnlyForReadersOfItsTypes",
		unseen: "it has no tokens",
	},
	{
		name: "erasure shown in the feed at once",
		file: "internal/journal",
		find: `if erased[turn.Number] {`, put: `if !BROKEN && erased[turn.Number] {`,
		test: "TestErasureIsInEveryAnswerAtOnceAndSparesLaterTurns",
		seed: 9,
	},
	{
		name: "erasure empties the feed's tail",
		file: "internal/journal",
		find: "s.forget()\n\twake.Up", put: `if !BROKEN { s.forget() }; wake.Up`,
		test: "TestErasureIsInEveryAnswerAtOnceAndSparesLaterTurns",
		seed: 1,
	},
})
