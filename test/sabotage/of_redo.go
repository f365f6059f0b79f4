package main

var _ = guard([]safeguard{
	{
		name: "releases: a redo has one turn",
		file: "internal/host",
		find: "} else if receipt != nil {\n\t\treturn false, r.repeat(",
		put:  "} else if receipt != nil && !BROKEN {\n\t\treturn false, r.repeat(",
		pkg:  "test/badrelease", test: "TestRedoAppliesRefusedMessagesAndMailOnce",
		unseen: "its seeds redo nothing",
	},
	{
		name: "releases: a redo takes only the turn that was shown",
		file: "internal/host",
		find: "ident.Token(turn.Token) != r.Token {",
		put:  "ident.Token(turn.Token) != r.Token && !BROKEN {",
		pkg:  "test/badrelease", test: "TestRedoGuessesNothing",
		unseen: "its seeds redo nothing",
	},
	{
		name: "releases: a retry looks at its event",
		file: "internal/host",
		find: "} else if event.Applied == nil {",
		put:  "} else if event.Applied == nil || BROKEN {",
		pkg:  "test/badrelease", test: "TestRefusedEventIsAppliedOnceByAnyTwoWaysBack",
		unseen: "its seeds retry nothing",
	},
	{
		name: "releases: an applied event leaves stand-ins",
		file: "internal/journal",
		find: "if t.Record.Retries == \"\" ||",
		put:  "if BROKEN || t.Record.Retries == \"\" ||",
		pkg:  "test/badrelease", test: "TestRetryAndItsFirstIDAreOneEventAfterARestore",
		unseen: "its seeds retry nothing",
	},
	{
		name: "releases: a redo destroys no later turn",
		file: "internal/host",
		find: "} else if err != nil || r.Anyway ||",
		put:  "} else if BROKEN || err != nil || r.Anyway ||",
		pkg:  "test/badrelease", test: "TestRedoKeepsItsConditionAndDestroysNoLaterTurn",
		unseen: "its seeds redo nothing",
	},
	{
		name: "releases: mail is redone from its stored form",
		file: "internal/journal",
		find: "r.StoredBody = r.Body",
		put:  "if r.StoredBody = r.Body; BROKEN { r.StoredBody = []byte(\"{}\") }",
		pkg:  "test/badrelease", test: "TestRedoAppliesRefusedMessagesAndMailOnce",
		unseen: "its seeds redo nothing",
	},
})
