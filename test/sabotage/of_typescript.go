package main

const typeScript = "clients/typescript/src/actors/"

const noTypeScript = "it runs no TypeScript"

var _ = guard([]safeguard{
	{
		name: "TypeScript rounds no number in any JSON",
		file: typeScript + "codec.ts",
		find: `if (wouldRound(text))`,
		put:  `if (!BROKEN && wouldRound(text))`,
		pkg:  "test/workers", test: "TestTypeScriptLosesNoValueInSilence",
		unseen: noTypeScript,
	},
	{
		name: "TypeScript rounds no integer",
		file: typeScript + "forms.ts",
		find: `if (typeof json === "bigint") throw`,
		put:  `if (BROKEN) return Number(json); if (typeof json === "bigint") throw`,
		pkg:  "test/workers", test: "TestTypeScriptLosesNoValueInSilence",
		unseen: noTypeScript,
	},
	{
		name: "TypeScript drops no undeclared field",
		file: typeScript + "forms.ts",
		find: `if (!names.has(name))`,
		put:  `if (!BROKEN && !names.has(name))`,
		pkg:  "test/workers", test: "TestTypeScriptLosesNoValueInSilence",
		unseen: noTypeScript,
	},
	{
		name: "a zod schema that changes a value does not start",
		file: typeScript + "forms.ts",
		find: `!JUDGES.has(check)`,
		put:  `!BROKEN && !JUDGES.has(check)`,
		pkg:  "test/workers", test: "TestTypeScriptLosesNoValueInSilence",
		unseen: noTypeScript,
	},
	{
		name: "TypeScript saves no instance of a class",
		file: typeScript + "forms.ts",
		find: `expect(parent === null ||`,
		put:  `expect(BROKEN || parent === null ||`,
		pkg:  "test/workers", test: "TestTypeScriptLosesNoValueInSilence",
		unseen: noTypeScript,
	},
	{
		name: "TypeScript keeps no value that zod has not judged",
		file: typeScript + "forms.ts",
		find: `if (fault) throw`,
		put:  `if (!BROKEN && fault) throw`,
		pkg:  "test/workers", test: "TestTypeScriptLosesNoValueInSilence",
		unseen: noTypeScript,
	},
	{
		name: "a turn in TypeScript leaves no work undone",
		file: typeScript + "program.ts",
		find: `deferred() !== before`,
		put:  `!BROKEN && deferred() !== before`,
		pkg:  "test/workers", test: "TestTypeScriptLosesNoValueInSilence",
		unseen: noTypeScript,
	},
	{
		name: "an index in TypeScript gets its own copy of the state",
		file: typeScript + "program.ts",
		find: `value(load(actor, text, version))`,
		put:  `value(BROKEN ? ((actor as any)[text] ??= load(actor, text, version)) : load(actor, text, version))`,
		pkg:  "test/workers", test: "TestTypeScriptLosesNoValueInSilence",
		unseen: noTypeScript,
	},
	{
		name: "a worker in TypeScript ends with its node",
		file: typeScript + "serve.ts",
		find: `watch(LIFELINE);`,
		put:  `if (!BROKEN) watch(LIFELINE);`,
		pkg:  "test/workers", test: "TestAProviderInALoopDoesNotOutliveItsNode",
		unseen: noTypeScript,
	},
	{
		name: "TypeScript writes all the digits of a bigint",
		file: typeScript + "forms.ts",
		find: `throw new Fault("has more than 64 bits");`,
		put:  `throw new Fault("has more than 64 bits"); if (BROKEN) return String(Number(value));`,
		pkg:  "test/pairs", test: "TestNoReleaseInTypeScriptLosesOrMisreadsAValue",
		unseen: noTypeScript,
	},
	{
		name: "a worker in TypeScript waits for a full pipe",
		file: typeScript + "serve.ts",
		find: `printAtOnce();`,
		put:  `if (!BROKEN) printAtOnce();`,
		pkg:  "test/workers", test: "TestAWorkerThatFillsAPipeLosesNoOutput",
		unseen: noTypeScript,
	},
})
