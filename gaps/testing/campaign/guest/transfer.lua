-- sysbench's own oltp_write_only, with what transfer.sql does in the same transaction.
require("oltp_common")
sysbench.cmdline.options.run = {"The run's number in the ledger", 0}

local ledger
local number = 1

function prepare_statements()
  prepare_begin()
  prepare_commit()
  prepare_index_updates()
  prepare_non_index_updates()
  prepare_delete_inserts()
  ledger = assert(io.open("/dev/ttyS2", "w"))
end

-- After a deadlock sysbench begins this again, so the number stays the same.
function event()
  local account = sysbench.rand.uniform(1, sysbench.opt.table_size)
  local delta = sysbench.rand.uniform(0, 10000) - 5000
  begin()
  execute_index_updates()
  execute_non_index_updates()
  execute_delete_inserts()
  con:query(("UPDATE accounts SET balance = balance + %d WHERE id = %d"):format(delta, account))
  con:query(("INSERT INTO transfers VALUES (%d, %d, %d, %d)"):format(sysbench.opt.run, sysbench.tid, number, delta))
  commit()
  -- The ledger's lines have the six fields of pgbench's log.
  assert(ledger:write(("%d %d 0 0 0 0\n"):format(sysbench.tid, number)))
  assert(ledger:flush())
  number = number + 1
end
