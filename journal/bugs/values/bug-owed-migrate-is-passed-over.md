# A migration that was owed was passed over

`owed_migrate_is_passed_over`.

**Who found it.** One of our testers.

**How it showed.** A `Migrate` turned dollars into cents, and its old type was the state's without its JSON methods. The fee stayed 9, and was saved as the new version. No release had this.

**The cause.** [A fix](bug-late-migrate-runs-on-new-actors.md) took a state with the new type's shape for one that needed no migration, even if the old type could read it. That was a guess.

**The fix.** That fix is undone.

**Test.** `TestBugOwedMigrateIsPassedOver`.

**Cost.** The older bug is open. It takes a forgotten `Migrate`, where this took no mistake.
