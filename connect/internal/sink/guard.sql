-- Lets a cascade delete a row only if its actor has ended too, or if a finished copy has not brought it. The trigger's argument is the type.
-- It names no schema, since that may be renamed.
DECLARE
	home text := (SELECT relnamespace::regnamespace FROM pg_class WHERE oid = coalesce(pg_partition_root(TG_RELID), TG_RELID));
	gone boolean;
BEGIN
	EXECUTE format($$SELECT coalesce(
		(SELECT state = '' FROM %1$s._refused WHERE type = $1 AND key = $2),
		$3 = 0 AND (SELECT count(*) FILTER (WHERE NOT copying) = max(split_part(part, '/', 2)::int) FROM %1$s._cursors JOIN %1$s._types USING (sink) WHERE type = $1),
		false)$$, home) INTO gone USING TG_ARGV[0], OLD.key, OLD.position;
	IF NOT gone THEN
		RAISE foreign_key_violation USING MESSAGE = format('ON DELETE CASCADE would take the row of %s/%s with it', TG_ARGV[0], OLD.key);
	END IF;
	EXECUTE format('DELETE FROM %s._samples WHERE type = $1 AND key = $2', home) USING TG_ARGV[0], OLD.key;
	RETURN OLD;
END
