-- Gives every row the position 0. A check that is NOT VALID would refuse that for the rows which are
-- older than it, though nothing that it is about changes. So it is then dropped, and added again as it was.
DECLARE
	one record;
	again text[] := '{}';
	statement text;
BEGIN
	UPDATE {table} SET position = 0;
EXCEPTION WHEN check_violation THEN
	FOR one IN SELECT conname, pg_get_constraintdef(oid) AS definition, obj_description(oid, 'pg_constraint') AS remark
		FROM pg_constraint WHERE conrelid = {name}::regclass AND contype = 'c' AND NOT convalidated
	LOOP
		EXECUTE format('ALTER TABLE %s DROP CONSTRAINT %I', {name}, one.conname);
		again := again || format('ALTER TABLE %s ADD CONSTRAINT %I %s', {name}, one.conname, one.definition)
			|| format('COMMENT ON CONSTRAINT %I ON %s IS %L', one.conname, {name}, one.remark);
	END LOOP;
	UPDATE {table} SET position = 0;
	FOREACH statement IN ARRAY again LOOP
		EXECUTE statement;
	END LOOP;
END
