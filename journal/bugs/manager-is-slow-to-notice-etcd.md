# A manager noticed etcd's return 25 s late, and then named no waiting guest

**Who found it.** A model run that played fresh seeds: 51000012383, traced on `efef992c`.

**How it showed.** A manager started behind a partition, which ended at 29.6 s. It loaded the map at 54.6 s. Its `status` then said nothing of a guest that had waited for 30 s.

**The causes.** There were two.

1. The time that a load got doubled up to 30 s, to suit a large map. That also held for a load whose request had been lost.
   The real etcd client reports a failure after about six seconds, so we expect this to have been milder outside the simulator.
2. A gateway's report was stripped, as it arrived, of volumes that the map did not grant it. With no map yet, that was all of them. So until the next report, a second later, nobody seemed to wait.

**The fixes.** A load must show its first sign of progress within 6 s, like any transaction. A report's busiest volumes are kept as they came, and are compared with the map when they are
shown (`View::busiest`). Their number was already bounded.

**The tests.** `status::a_manager_that_started_without_etcd_notices_its_return_within_seconds` and `status::a_wait_that_was_reported_before_the_map_was_loaded_is_named`. Each fails without its fix.

**The cost.** A manager without etcd asks for the map every 6 s at the slowest. No format changes.
