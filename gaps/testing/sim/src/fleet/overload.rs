//! Guests at their peak, on machines that can carry far fewer messages than they ask for.
//!
//! Invariant: nothing is broken and nothing is lost, so every change of a group is a mistake.

use std::time::Duration;

use super::guests::Mood;
use super::network::Port;
use super::world::MANAGERS;
use super::{Costs, Fleet, Story};
use crate::dice::millis;

impl Fleet {
    /// Each server shares a machine with its part of the gateways. The quickest machines send and receive
    /// so many messages a second, and the slowest half as many. Returns the costs of the whole overload.
    pub fn simulate_overload(
        self,
        messages: u32,
        tell: &mut dyn FnMut(&Costs),
    ) -> Result<Costs, String> {
        let mut overload = Costs::default();
        let mut tell = |costs: &Costs| {
            tell(costs);
            if costs.name == "overload" {
                overload = costs.clone();
            }
        };
        let mut story = Story::begin(self, &mut tell)?;
        story.pass("idle", Mood::Resting, millis(2000))?;
        story.limit_networks(messages);
        story.pass("overload", Mood::Peak, millis(10_000))?;
        story.stretch("reading back", |story| {
            story.set_mood(Mood::ReadingBack);
            story.until("all is read", |story| story.guests().all(|it| it.has_read_all_back()))
        })?;
        story.verdict()?;
        Ok(overload)
    }
}

impl Story<'_> {
    pub(super) fn limit_networks(&mut self, messages: u32) {
        let Self { world, fleet, .. } = self;
        for _ in 0..fleet.servers {
            let percent = world.dice.within(100..=200) as u32;
            world.ports.push(Port::new(Duration::from_secs(1) * percent / 100 / messages));
        }
        let shards = (0..fleet.servers).flat_map(|it| vec![it; fleet.drives.into()]);
        let ports = shards.chain((0..fleet.servers).cycle());
        for (process, port) in world.processes[MANAGERS..].iter_mut().zip(ports) {
            process.port = Some(port);
        }
    }
}
