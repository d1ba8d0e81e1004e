-- Recounts the reference features from events.jsonl, and lists each row in which that differs from buckets.jsonl.
-- Take both exports while no late events arrive, and use the as_of that the first prints:
--
--   velocity export buckets -o buckets.jsonl
--   velocity export events -o events.jsonl
--   duckdb -cmd "SET VARIABLE as_of = '2027-01-05T10:00:00.000Z'; SET VARIABLE close_after = '1 minute'" < examples/recount.sql
WITH features(feature, types, key_fields, span, bucket, sum_of, distinct_of) AS (VALUES
  ('card_auths_1m',              ['auth'],          ['card'],               '1m',  '1s',  NULL,     NULL),
  ('card_auths_1h',              ['auth'],          ['card'],               '1h',  '1m',  NULL,     NULL),
  ('card_auths_30d',             ['auth'],          ['card'],               '30d', '24h', NULL,     NULL),
  ('card_spend_24h',             ['auth'],          ['card'],               '24h', '1h',  'amount', NULL),
  ('account_logins_1m',          ['login'],         ['account'],            '1m',  '1s',  NULL,     NULL),
  ('account_logins_1h',          ['login'],         ['account'],            '1h',  '1m',  NULL,     NULL),
  ('account_logins_30d',         ['login'],         ['account'],            '30d', '24h', NULL,     NULL),
  ('device_events_1m',           ['auth', 'login'], ['device'],             '1m',  '1s',  NULL,     NULL),
  ('device_events_24h',          ['auth', 'login'], ['device'],             '24h', '1h',  NULL,     NULL),
  ('device_cards_10m',           ['auth'],          ['device'],             '10m', '10s', NULL,     'card'),
  ('device_accounts_10m',        ['login'],         ['device'],             '10m', '10s', NULL,     'account'),
  ('ip_events_1m',               ['auth', 'login'], ['ip'],                 '1m',  '1s',  NULL,     NULL),
  ('ip_events_1h',               ['auth', 'login'], ['ip'],                 '1h',  '1m',  NULL,     NULL),
  ('ip_accounts_10m',            ['login'],         ['ip'],                 '10m', '10s', NULL,     'account'),
  ('email_events_24h',           ['auth', 'login'], ['email'],              '24h', '1h',  NULL,     NULL),
  ('email_logins_10m',           ['login'],         ['email'],              '10m', '10s', NULL,     NULL),
  ('device_merchant_events_10m', ['auth', 'login'], ['device', 'merchant'], '10m', '10s', NULL,     NULL),
  ('device_merchant_auths_7d',   ['auth'],          ['device', 'merchant'], '7d',  '1h',  NULL,     NULL)
),
-- Every copy that a feature counts. For a feature with a filter, add its condition here.
copies AS (
  SELECT feature, id, epoch_ms(time) AS time,
         array_to_string([fields[name] FOR name IN key_fields], '|') AS key,
         fields[sum_of]::BIGINT AS amount, fields[distinct_of] AS member,
         epoch_ms(span::INTERVAL) AS span_ms, epoch_ms(bucket::INTERVAL) AS bucket_ms
  FROM read_json('events.jsonl', columns = {id: 'TEXT', type: 'TEXT', time: 'TIMESTAMPTZ', fields: 'MAP(TEXT, TEXT)'})
  JOIN features ON list_contains(types, type) AND list_has_all(map_keys(fields), key_fields || [sum_of, distinct_of])
),
-- On one feature and key, copies of an id are one event until a gap exceeds the id memory. The earliest stands for it.
-- If the feature file sets id_memory, put that after the ">".
events AS (
  FROM copies
  QUALIFY coalesce(time - lag(time) OVER (PARTITION BY feature, key, id ORDER BY time, amount, member)
                   > greatest(epoch_ms(INTERVAL 24 HOURS), span_ms + bucket_ms) + epoch_ms(INTERVAL 5 MINUTES), true)
),
-- A distinct member counts only at its latest event.
counted AS (
  SELECT *, time // bucket_ms * bucket_ms AS start FROM events
  QUALIFY member IS NULL OR row_number() OVER (PARTITION BY feature, key, member ORDER BY time DESC) = 1
),
recounted AS (
  SELECT feature, key, start, sum(coalesce(amount, 1)) AS value
  FROM counted, (SELECT epoch_ms(getvariable('as_of')::TIMESTAMPTZ) AS as_of)
  WHERE start >= (as_of - span_ms) // bucket_ms * bucket_ms
    AND start + bucket_ms + epoch_ms(getvariable('close_after')::INTERVAL) <= as_of
  GROUP BY ALL
),
exported AS (
  SELECT feature, key, epoch_ms(start), value
  FROM read_json('buckets.jsonl', columns = {feature: 'TEXT', key: 'TEXT', start: 'TIMESTAMPTZ', value: 'BIGINT'})
)
SELECT 'only in the recount' AS difference, * FROM (FROM recounted EXCEPT ALL FROM exported)
UNION ALL
SELECT 'only in the export', * FROM (FROM exported EXCEPT ALL FROM recounted);
