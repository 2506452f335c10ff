\set number :number + 1
\set account random(1, 100000)
\set delta random(-5000, 5000)
BEGIN;
UPDATE pgbench_accounts SET abalance = abalance + :delta WHERE aid = :account;
INSERT INTO transfers VALUES (:run, :client_id, :number, :delta);
COMMIT;
