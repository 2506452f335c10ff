//! Taking over as a group's primary because one gateway says that it cannot reach the usual one.
//!
//! Invariant: nobody can check such a complaint, so each gateway has a budget of takeovers at each
//! copy. The takeover that uses up the budget lasts until there is budget again. A gateway whose
//! path really is broken is therefore always served, and one that lies seldom moves a primary.

use std::collections::BTreeMap;
use std::time::Duration;

use holdfast_block::{DriveId, GroupId, Time};
use holdfast_map::{GatewayId, GroupRecord, ServerId};

/// How many takeovers a gateway can have in quick succession.
const BUDGET: u32 = 4;
/// In units of the timing's silence: how long a copy stays primary, 13 s as shipped...
const SHORT_STAY: u32 = 32;
/// ...and how long it takes to earn one more takeover, 14 minutes.
const REFILL: u32 = 2048;

#[derive(Default)]
pub struct StandIns(BTreeMap<GroupId, StandIn>);

#[derive(Default)]
struct StandIn {
    /// The gateway for which this copy has proposed itself, and the config in which it did.
    proposed: Option<(GatewayId, u32)>,
    /// When each gateway's budget will be whole again.
    refilled_at: BTreeMap<GatewayId, Time>,
    stays_until: Time,
    complaints: Option<Complaints>,
}

/// Gateways have been saying that they cannot hear the primary's server. That outlasts a config,
/// since a group whose copies are being moved has a new one every tenth of a second.
#[derive(Clone, Copy)]
struct Complaints {
    about: ServerId,
    since: Time,
    last: Time,
}

impl StandIns {
    /// Returns when the complaints about this server began.
    pub fn note_complaint(
        &mut self,
        now: Time,
        group: GroupId,
        about: ServerId,
        unheard_for: Duration,
    ) -> Time {
        let complaints = &mut self.0.entry(group).or_default().complaints;
        // A gateway that noticed later must not restart the clock for one that is still waiting.
        let earlier = complaints.filter(|it| it.about == about && now - it.last <= unheard_for);
        let since = earlier.map_or(now, |it| it.since);
        *complaints = Some(Complaints { about, since, last: now });
        since
    }

    /// Whether this copy may propose itself for the gateway's sake.
    pub fn admit(
        &mut self,
        now: Time,
        silence: Duration,
        record: &GroupRecord,
        gateway: GatewayId,
    ) -> bool {
        let stand_in = self.0.entry(record.id).or_default();
        stand_in.refilled_at.retain(|_, at| *at > now);
        let refilled_at = stand_in.refilled_at.get(&gateway);
        let has_budget = refilled_at.is_none_or(|&at| now >= usable_at(at, silence));
        if has_budget {
            stand_in.proposed = Some((gateway, record.config));
        }
        has_budget
    }

    /// Charges the gateway if this record is the takeover that was proposed for it.
    pub fn note_record(&mut self, now: Time, silence: Duration, record: &GroupRecord, me: DriveId) {
        let Some(stand_in) = self.0.get_mut(&record.id) else { return };
        if record.primary != me {
            stand_in.stays_until = now;
        }
        let proposed = stand_in.proposed.take_if(|(_, config)| *config < record.config);
        if let Some((gateway, _)) = proposed.filter(|_| record.primary == me) {
            let refilled_at = stand_in.refilled_at.entry(gateway).or_default();
            *refilled_at = now.max(*refilled_at) + silence * REFILL;
            let next_takeover = usable_at(*refilled_at, silence);
            stand_in.stays_until = next_takeover.max(now + silence * SHORT_STAY);
        }
    }

    /// Whether this copy keeps the lead although the group's first member could take it back.
    pub fn stays(&self, now: Time, group: GroupId) -> bool {
        self.0.get(&group).is_some_and(|stand_in| now < stand_in.stays_until)
    }

    /// Whether it does so for a gateway that has used up its budget, and so for minutes.
    pub fn stays_long(&self, now: Time, silence: Duration, group: GroupId) -> bool {
        self.stays(now + silence * SHORT_STAY, group)
    }
}

/// From when a budget that is whole at `refilled_at` has one takeover in it.
fn usable_at(refilled_at: Time, silence: Duration) -> Time {
    Time(refilled_at.0.saturating_sub((silence * REFILL * (BUDGET - 1)).as_nanos() as u64))
}

#[cfg(test)]
mod tests {
    use super::*;

    const SILENCE: Duration = Duration::from_millis(400);

    #[test]
    fn a_gateway_with_a_broken_path_is_never_refused_and_moves_the_primary_seldom() {
        let (me, gateway) = (DriveId(2), GatewayId(1));
        let mut record = GroupRecord::found(
            GroupId(0),
            &[1, 2, 3].map(|n| (DriveId(n), holdfast_map::RackId::named(&n.to_string()))),
        );
        let (mut stand_ins, mut now, mut takeovers) = (StandIns::default(), Time(0), 0);
        while now < Time(0) + Duration::from_secs(3600) {
            assert!(stand_ins.admit(now, SILENCE, &record, gateway));
            (record.config, record.primary) = (record.config + 1, me);
            stand_ins.note_record(now, SILENCE, &record, me);
            takeovers += 1;
            while stand_ins.stays(now, record.id) {
                now = now + SILENCE;
            }
            (record.config, record.primary) = (record.config + 1, DriveId(1));
            stand_ins.note_record(now, SILENCE, &record, me);
        }
        assert_eq!(takeovers, BUDGET + 4);
    }
}
