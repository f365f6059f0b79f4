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
		find: "ident.Token(turn.Token) != r.token {",
		put:  "ident.Token(turn.Token) != r.token && !BROKEN {",
		pkg:  "test/badrelease", test: "TestRedoGuessesNothing",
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
