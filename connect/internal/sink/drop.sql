-- Deletes some rows with their samples: all at once, or else each one that may go.
#variable_conflict use_variable
DECLARE
	keys text[] := ARRAY({keys});
	gone text[] := '{}';
	one text;
BEGIN
	IF keys = '{}' THEN
		RETURN;
	END IF;
	BEGIN
		WITH deleted AS (DELETE FROM {table} WHERE key = ANY (keys) AND {condition} RETURNING key) SELECT array_agg(key) INTO gone FROM deleted;
	EXCEPTION WHEN OTHERS OR assert_failure THEN
		IF SQLSTATE ~ {noRowsFault} THEN
			RAISE;
		END IF;
		FOREACH one IN ARRAY keys LOOP
			BEGIN
				DELETE FROM {table} WHERE key = one AND {condition};
				IF FOUND THEN
					gone := array_append(gone, one);
				END IF;
			EXCEPTION WHEN OTHERS OR assert_failure THEN
				IF SQLSTATE ~ {noRowsFault} THEN
					RAISE;
				END IF;
			END;
		END LOOP;
	END;
	DELETE FROM {samples} WHERE type = {type} AND key = ANY (gone);
END
