//! Power cuts from which part of the site does not return.
//!
//! Invariant: no operator says anything, and yet every volume is served and reads back all that it
//! saved, unless one of its groups has lost two copies.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use holdfast_map::{Endpoint, GroupRecord};

use super::guests::Mood;
use super::world::MANAGERS;
use super::{Fleet, Story};
use crate::dice::millis;
use crate::world::{Core, Pid};

const SERVERS_FOR_EACH_DEAD: usize = 100;

impl Fleet {
    /// First a rack stays dark with its manager, and then one server in a hundred is dead, of which no two
    /// share a group. Gives how long
    /// the guests waited after each return, and how many groups had lost two copies.
    pub fn simulate_partial_returns(self) -> Result<[(Duration, usize); 2], String> {
        let mut tell = |_: &_| {};
        let mut story = Story::begin(self, &mut tell)?;
        let pids = || 0..story.world.processes.len();
        let dark = pids().filter(|&pid| story.world.processes[pid].rack == Some(0)).collect();

        // So that groups have past witnesses, some of which will be dark.
        story.pass("working", Mood::Working, millis(500))?;
        story.cut(|rack| rack == 1);
        story.until_all_have_flushed()?;
        story.power_on();
        story.until_status("the first rack has caught up", |status| status.balanced)?;

        let without_a_rack = story.return_without(&dark)?;
        story.power_on();
        story.until_status("the rack has caught up", |status| status.balanced)?;
        let without_servers = story
            .return_without(&story.strangers(self.servers.div_ceil(SERVERS_FOR_EACH_DEAD))?)?;
        story.verdict().map(|_| [without_a_rack, without_servers])
    }
}

impl Story<'_> {
    /// The processes of the first so many servers that share no group. Which do is a matter of chance.
    fn strangers(&self, count: usize) -> Result<BTreeSet<Pid>, String> {
        let Some(Core::Manager(manager)) = &self.world.processes[MANAGERS - 1].core else {
            return Err("a manager is down".to_owned());
        };
        let mut servers = BTreeMap::<_, (Vec<Pid>, BTreeSet<_>)>::new();
        for (pid, drive) in self.drives().into_iter().map(|it| (it.0, it.1)) {
            let Endpoint::Shard(shard) = self.world.endpoints[pid] else { continue };
            let (pids, groups) = servers.entry(shard.server).or_default();
            pids.push(pid);
            groups.extend(manager.groups().filter(|it| it.counts(drive)).map(|it| it.id));
        }
        let (mut servers, mut hit) = (Vec::from_iter(servers.into_values()), BTreeSet::new());
        servers.sort();
        servers.retain(|(_, groups)| {
            let is_stranger = hit.is_disjoint(groups);
            hit.extend(groups.iter().filter(|_| is_stranger));
            is_stranger
        });
        let chosen = servers.get(..count).ok_or("too few servers share no group")?;
        Ok(chosen.iter().flat_map(|(pids, _)| pids).copied().collect())
    }

    fn return_without(&mut self, absent: &BTreeSet<Pid>) -> Result<(Duration, usize), String> {
        self.pass("working", Mood::Working, millis(500))?;
        let lost = self.drives().into_iter().filter(|it| absent.contains(&it.0));
        let lost = BTreeSet::from_iter(lost.map(|it| it.1));
        let Some(Core::Manager(manager)) = &self.world.processes[MANAGERS - 1].core else {
            return Err("a manager is down".to_owned());
        };
        let has_lost_two =
            |it: &&GroupRecord| it.counted().filter(|it| lost.contains(it)).count() > 1;
        let may_wait = BTreeSet::from_iter(manager.groups().filter(has_lost_two).map(|it| it.id));

        self.cut(|_| true);
        self.stay_dark();
        let returned = self.world.now;
        self.power_on_all_but(absent);
        Ok((self.until_served_again(returned, &may_wait)?, may_wait.len()))
    }
}
