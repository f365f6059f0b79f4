-- Lets a cascade delete a row only if its actor has ended too. The trigger's argument is the type.
BEGIN
	IF NOT EXISTS (SELECT FROM {refused} WHERE type = TG_ARGV[0] AND key = OLD.key AND state = '') THEN
		RAISE foreign_key_violation USING MESSAGE = format('ON DELETE CASCADE would take the row of %s/%s with it', TG_ARGV[0], OLD.key);
	END IF;
	DELETE FROM {samples} WHERE type = TG_ARGV[0] AND key = OLD.key;
	RETURN OLD;
END
