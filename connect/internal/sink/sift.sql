-- Takes the rows of {refused} that have no reason yet to their table, one by one, and gives the rest their reasons.
--
-- A run of rows shares one subtransaction, since a transaction with over 64 of those slows other sessions down.
-- A run that fails is written again up to the row at fault.
--
-- Rows that swap the values of a unique index each clash with another's old state. So later passes blank the rows that
-- have clashed, and write them again. Such a pass is undone unless all get through, and the next goes without those that did not.
-- If the table takes no blank state, the rows are deleted instead, provided that nothing of the user's would go with them.
#variable_conflict use_variable
DECLARE
	keys text[] := ARRAY(SELECT key FROM {refused} WHERE type = {type} AND reason = '');
	failed text[];
	clashed text[];
	one record;
	ordered text[];
	run_from int;
	run_to int;
	reached int;
	deleting boolean := false;
	began timestamptz := clock_timestamp();
BEGIN
	FOR pass IN 0..cardinality(keys) + 1 LOOP
		-- Rows that wait in a line behind a true clash drop out one a pass, which must not use up a page's time.
		EXIT WHEN pass > 5 AND clock_timestamp() > began + interval '1 s';
		failed := '{}';
		clashed := '{}';
		BEGIN
			IF deleting THEN
				DELETE FROM {table} WHERE key = ANY (keys);
			ELSIF pass > 0 THEN
				UPDATE {table} SET state = '{}' WHERE key = ANY (keys);
			END IF;
			ordered := ARRAY(SELECT key FROM {refused} WHERE type = {type} AND key = ANY (keys) ORDER BY key);
			run_from := 1;
			run_to := cardinality(ordered);
			WHILE run_from <= cardinality(ordered) LOOP
				BEGIN
					FOR i IN run_from..run_to LOOP
						reached := i;
						SELECT key, position, state INTO one FROM {refused} WHERE type = {type} AND key = ordered[i];
						IF one.state = '' THEN
							DELETE FROM {table} WHERE key = one.key;
							DELETE FROM {samples} WHERE type = {type} AND key = one.key;
						ELSIF one.key IS NOT NULL THEN
							INSERT INTO {table} AS saved (key, position, state) VALUES (one.key, one.position, convert_from(one.state, 'UTF8')::jsonb) {ifNewer};
						END IF;
						DELETE FROM {refused} WHERE type = {type} AND key = one.key;
					END LOOP;
				EXCEPTION WHEN OTHERS OR assert_failure THEN
					IF SQLSTATE ~ {noRowsFault} THEN
						RAISE;
					END IF;
					IF reached > run_from THEN
						run_to := reached - 1;
						CONTINUE;
					END IF;
					UPDATE {refused} SET reason = SQLERRM WHERE type = {type} AND key = one.key;
					failed := array_append(failed, one.key);
					IF SQLSTATE IN ('23505', '23P01') THEN
						clashed := array_append(clashed, one.key);
					END IF;
				END;
				run_from := reached + 1;
				run_to := cardinality(ordered);
			END LOOP;
			IF pass > 0 AND failed <> '{}' THEN
				RAISE unique_violation;
			END IF;
			keys := clashed;
		EXCEPTION WHEN OTHERS OR assert_failure THEN
			IF pass = 0 THEN
				RAISE;
			END IF;
			IF failed = '{}' THEN -- the rows could not be blanked, or not be deleted
				EXIT WHEN deleting
					OR EXISTS (SELECT FROM pg_trigger WHERE tgrelid = {name}::regclass AND NOT tgisinternal AND tgname <> {guard})
					OR EXISTS (SELECT FROM pg_constraint WHERE confrelid = {name}::regclass)
					OR EXISTS (SELECT FROM pg_class WHERE oid = {name}::regclass AND (relhasrules OR relhassubclass))
					OR EXISTS (SELECT FROM pg_attribute WHERE attrelid = {name}::regclass AND attnum > 0 AND NOT attisdropped
						AND attgenerated = '' AND attname NOT IN ('key', 'position', 'state'));
				deleting := true;
			END IF;
			keys := ARRAY(SELECT unnest(keys) EXCEPT SELECT unnest(failed));
		END;
		-- A foreign key that follows updates would carry the blanks into another table.
		EXIT WHEN keys = '{}' OR EXISTS (SELECT FROM pg_constraint JOIN pg_attribute ON attrelid = confrelid AND attnum = ANY (confkey)
			WHERE confrelid = {name}::regclass AND confupdtype NOT IN ('a', 'r') AND attname <> 'key');
	END LOOP;
END
