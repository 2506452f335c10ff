//! Taking over as a group's primary because one gateway says that it cannot reach the usual one.
//!
//! Invariant: nobody can check such a complaint, so each gateway has a budget of takeovers at each
//! copy. Beyond that, it must let each primary lead for a while, and the lead is not handed back until there is
//! budget again. So a gateway whose paths really fail is always served, and one that lies seldom moves a primary.
//! Any takeover lasts for as long as the complaint is repeated.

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
/// How long a repeated complaint holds good. Gateways repeat them each second.
const REMINDER: Duration = Duration::from_secs(4);

#[derive(Default)]
pub struct StandIns(BTreeMap<GroupId, StandIn>);

#[derive(Default)]
struct StandIn {
    /// The gateway for which this copy has proposed itself, and the config in which it did.
    proposed: Option<(GatewayId, u32)>,
    /// When each gateway's budget will be whole again.
    refilled_at: BTreeMap<GatewayId, Time>,
    stays_until: Time,
    reminded_until: Time,
    /// The primary, and since when this copy has known of it.
    led_by: (DriveId, Time),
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
        let is_admitted = has_budget || now - stand_in.led_by.1 >= silence * SHORT_STAY;
        if is_admitted {
            stand_in.proposed = Some((gateway, record.config));
        }
        is_admitted
    }

    /// Charges the gateway if this record is the takeover that was proposed for it.
    pub fn note_record(&mut self, now: Time, silence: Duration, record: &GroupRecord, me: DriveId) {
        let Some(stand_in) = self.0.get_mut(&record.id) else { return };
        if record.primary != stand_in.led_by.0 {
            stand_in.led_by = (record.primary, now);
        }
        if record.primary != me {
            (stand_in.stays_until, stand_in.reminded_until) = (now, now);
        }
        let proposed = stand_in.proposed.take_if(|(_, config)| *config < record.config);
        if let Some((gateway, _)) = proposed.filter(|_| record.primary == me) {
            let refilled_at = stand_in.refilled_at.entry(gateway).or_default();
            let if_empty = now + silence * REFILL * BUDGET;
            *refilled_at = if_empty.min(now.max(*refilled_at) + silence * REFILL);
            let next_takeover = usable_at(*refilled_at, silence);
            stand_in.stays_until = next_takeover.max(now + silence * SHORT_STAY);
        }
    }

    /// A gateway still cannot reach the group's first member.
    pub fn remind(&mut self, now: Time, group: GroupId) {
        if self.stays(now, group) {
            self.0.entry(group).and_modify(|it| it.reminded_until = now + REMINDER);
        }
    }

    /// Whether this copy keeps the lead although the group's first member could take it back.
    pub fn stays(&self, now: Time, group: GroupId) -> bool {
        self.0.get(&group).is_some_and(|it| now < it.stays_until.max(it.reminded_until))
    }

    /// Whether it does so for a gateway that still complains, or that has used up its budget.
    pub fn stays_long(&self, now: Time, silence: Duration, group: GroupId) -> bool {
        self.0.get(&group).is_some_and(|it| {
            now < it.reminded_until || now + silence * SHORT_STAY < it.stays_until
        })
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
    fn a_stand_in_stays_while_it_is_reminded_and_a_reminder_alone_makes_none() {
        let (me, group, mut stand_ins) = (DriveId(2), GroupId(0), StandIns::default());
        let members = [2, 1, 3].map(|n| (DriveId(n), holdfast_map::RackId::named(&n.to_string())));
        let mut record = GroupRecord::found(group, &members);
        assert!(stand_ins.admit(Time(0), SILENCE, &record, GatewayId(1)));
        stand_ins.remind(Time(0), group);
        assert!(!stand_ins.stays(Time(0), group));
        record.config += 1;
        stand_ins.note_record(Time(0), SILENCE, &record, me);
        let at = |seconds| Time(0) + Duration::from_secs(seconds);
        (0..=100).for_each(|second| stand_ins.remind(at(second), group));
        assert!(stand_ins.stays(at(101), group) && stand_ins.stays_long(at(101), SILENCE, group));
        assert!(!stand_ins.stays(at(105), group));
    }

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

    #[test]
    fn a_gateway_whose_paths_flap_is_slowed_and_never_refused() {
        let (me, mut stand_ins, mut now) = (DriveId(2), StandIns::default(), Time(0));
        let members = [1, 2, 3].map(|n| (DriveId(n), holdfast_map::RackId(n)));
        let mut record = GroupRecord::found(GroupId(0), &members);
        for flap in 0..100 {
            let mut waited = 0;
            while !stand_ins.admit(now, SILENCE, &record, GatewayId(1)) {
                (now, waited) = (now + SILENCE, waited + 1);
            }
            assert_eq!(waited, if flap < BUDGET { 0 } else { SHORT_STAY });
            for primary in [me, DriveId(3)] {
                assert!(!stand_ins.stays(now + SILENCE * REFILL, record.id), "its debt grows");
                (record.config, record.primary) = (record.config + 1, primary);
                stand_ins.note_record(now, SILENCE, &record, me);
            }
        }
    }

    /// Nobody can check the complaint, and an honest gateway needs the stand-in for as long as it is true.
    #[test]
    #[should_panic(expected = "it has kept the lead for a day")]
    fn known_bug_a_gateways_word_alone_keeps_a_stand_in_for_ever() {
        let (me, mut stand_ins) = (DriveId(2), StandIns::default());
        let members = [2, 1, 3].map(|n| (DriveId(n), holdfast_map::RackId::named(&n.to_string())));
        let mut record = GroupRecord::found(GroupId(0), &members);
        assert!(stand_ins.admit(Time(0), SILENCE, &record, GatewayId(1)));
        record.config += 1;
        stand_ins.note_record(Time(0), SILENCE, &record, me);
        let ends = (0..24 * 3600).map(|it| Time(0) + Duration::from_secs(it)).any(|now| {
            stand_ins.remind(now, record.id);
            !stand_ins.stays(now, record.id)
        });
        assert!(ends, "it has kept the lead for a day");
    }

    /// A primary hands over to nobody while it stays, so a drain of its drive waits too.
    #[test]
    #[should_panic(expected = "it still keeps the lead")]
    fn known_bug_a_stand_in_stays_long_after_the_last_complaint() {
        let (me, mut stand_ins) = (DriveId(2), StandIns::default());
        let members = [2, 1, 3].map(|n| (DriveId(n), holdfast_map::RackId::named(&n.to_string())));
        let mut record = GroupRecord::found(GroupId(0), &members);
        let at = |minutes| Time(0) + Duration::from_secs(60) * minutes;
        for minute in 0..BUDGET {
            assert!(!stand_ins.stays(at(minute), record.id));
            assert!(stand_ins.admit(at(minute), SILENCE, &record, GatewayId(1)));
            record.config += 1;
            stand_ins.note_record(at(minute), SILENCE, &record, me);
        }
        assert!(!stand_ins.stays(at(14), record.id));
        assert!(!stand_ins.stays(at(13), record.id), "it still keeps the lead");
    }
}
