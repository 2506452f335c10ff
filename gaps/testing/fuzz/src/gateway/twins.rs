//! A gateway's twin, against real servers and a real manager.

use holdfast_wire::Node;

use super::*;
use crate::cluster::start_lane;

/// The first gateway may still be reading from a former primary, for as long as that has its lease.
#[test]
fn after_a_failover_a_twin_waits_out_the_lease_and_a_restarted_gateway_does_not() {
    let write = guest::Request::Write { offset: 0, data: vec![5; BLOCK_BYTES].into(), fua: true };
    for is_twin in [false, true] {
        let mut it = Intruder::new();
        it.victim_does(write.clone());
        let (began, cluster) = (it.cluster.now, &mut it.cluster);
        let ids: Vec<_> = cluster.shards.iter().map(|shard| shard.0).collect();
        for (id, shard, _) in &mut cluster.shards {
            let others = ids.iter().filter(|&other| other != id);
            others.for_each(|&other| shard.handle_link_down(began, Endpoint::Shard(other)));
        }
        let victim = cluster.lane.report().volumes[0].volume;
        let mut gateway = gateway_info(HONEST);
        gateway.incarnation.memory = is_twin.into();
        cluster.lane = start_lane(began, &cluster.key, gateway, 2);
        assert!(cluster.run_until(PATIENCE, |it| it.lane.knows_its_volumes()));
        cluster.admit(VICTIM, Hello::local(victim, GuestId(3)));
        it.victim_does(write.clone());
        let waited = it.cluster.now - began;
        assert_eq!(waited >= Duration::from_millis(1500), is_twin, "it took {waited:?}");
    }
}
