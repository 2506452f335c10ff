//! The life of a pool, which drives may join one, and which one a new volume gets.
//!
//! Invariant: a drive is in the pool that its format named, and a volume is never put in a tier that it did not ask for.

use std::collections::BTreeSet;

use holdfast_block::BLOCK_BYTES;
use holdfast_format::Release;
use holdfast_map::{COPIES, PoolId, ShardId};
use holdfast_wire::control::Enrolment;

use super::tokens::Token;
use super::{Step, checks, usage};
use crate::api::{Duty, Error, ErrorKind, NewPool, PoolInfo, PoolRequest, Response};
use crate::fleet::View;
use crate::mirror::{Key, Mirror, PoolRecord, Record, Saving};

/// As much as a superblock has room for.
const LONGEST_NAME: usize = 32;
const MOST_POOLS: usize = 256;
/// Of a pool's emptiest groups, so many show whether it can take a volume now.
const GROUPS_SAMPLED: usize = 32;

/// `entropy` is fresh for each call.
pub fn decide(view: View, request: &PoolRequest, entropy: u64) -> Result<Step<Response>, Error> {
    let map = view.map;
    let shown = |pool| Response::Pool(describe(view, pool));
    Ok(match request {
        PoolRequest::Create(new) => create(map, new, entropy)?.map(shown),
        PoolRequest::Show { name } => Step::Done(shown(find(map, name)?)),
        PoolRequest::Set { name, settings } => {
            let old = find(map, name)?;
            match old.tier == settings.tier {
                true => Step::Done(shown(old)),
                false => save(map, PoolRecord { tier: settings.tier.clone(), ..old })?,
            }
        }
        PoolRequest::List => Step::Done(Response::Pools(describe_all(view))),
    })
}

pub fn check_name(name: &str) -> Result<(), Error> {
    check_short_name(name, "pool")
}

fn check_short_name(name: &str, what: &str) -> Result<(), Error> {
    if name.len() > LONGEST_NAME {
        let why = format!("{name:?} cannot name a {what}; use up to {LONGEST_NAME} characters");
        return Err(ErrorKind::Invalid.because(why));
    }
    checks::check_name(name, what)
}

pub fn find(map: &Mirror, name: &str) -> Result<PoolRecord, Error> {
    map.pool_named(name).ok_or_else(|| {
        ErrorKind::NotFound
            .because(format!("there is no pool named {name:?}; see `holdfast pool list`"))
    })
}

fn create(map: &Mirror, new: &NewPool, entropy: u64) -> Result<Step<PoolRecord>, Error> {
    check_name(&new.name)?;
    let token = Token::new(new.token.unwrap_or(entropy), &new.tier);
    if let Some(made) = map.pool(PoolId::named(&new.name)) {
        if made.name == new.name
            && made.id() != PoolId::DEFAULT
            && token.is_repeat_of(&[made.token])?
        {
            return Ok(Step::Done(made));
        }
        let why = format!("a pool named {:?} already exists; choose another name", made.name);
        return Err(ErrorKind::Conflict.because(why));
    } else if map.all_pools().len() >= MOST_POOLS {
        return Err(
            ErrorKind::Conflict.because(format!("a cluster can have {MOST_POOLS} pools at most"))
        );
    }
    let tier = new.tier.clone().unwrap_or_else(|| new.name.clone());
    save(map, PoolRecord { tier, token: token.stamp, ..PoolRecord::blank(&new.name) })
}

fn save<T>(map: &Mirror, pool: PoolRecord) -> Result<Step<T>, Error> {
    check_short_name(&pool.tier, "tier")?;
    if map.active_release() < Release::FOUR {
        return Err(ErrorKind::Conflict.because(format!("pools {NEED_RELEASE_4}")));
    }
    let edit = map.put(Record::Pool(pool));
    Ok(Step::Edit(match map.groups.is_empty() {
        // No catalog can save it yet.
        true => edit.saved(Saving::Afterwards).and(map.guard(Key::Group(Default::default()))),
        // A creation that was planned by the old tiers must fail.
        false => edit.and(map.put(Record::LastVolume(map.last_volume))),
    }))
}

const NEED_RELEASE_4: &str =
    "need release 4. Upgrade every process, and run `holdfast upgrade finish`";

/// Why the drive may not enrol.
pub fn objection(map: &Mirror, shard: ShardId, said: &Enrolment) -> Option<String> {
    let pool = PoolId::named(&said.pool);
    if pool != PoolId::DEFAULT && map.active_release() < Release::FOUR {
        let name = &*said.pool;
        return Some(format!(
            "it was formatted for the pool {name:?}, and pools {NEED_RELEASE_4}. Then restart its server"
        ));
    } else if let Some(known) = map.drives.get(&said.drive) {
        let has_changed = !known.is_stand_in() && *known.pool != pool;
        return has_changed.then(|| {
            let known = map.pool_name(*known.pool);
            format!("it has the identity of a drive in the pool {known:?}, but names another. Format it again")
        });
    }
    // A forgotten option would mix it with the default pool's drives, and slow or speed them all.
    let neighbours = map.placements.drives_of(shard.server).iter().map(|id| &map.drives[id]);
    let last = neighbours.filter(|it| it.slot == said.slot).max_by_key(|it| it.replaces.len())?;
    (said.pool.is_empty() && *last.pool != PoolId::DEFAULT).then(|| {
        let name = map.pool_name(*last.pool);
        format!(
            "it was formatted without a pool, and the last drive in its slot was in the pool {name:?}. Stop \
             its server, and run `holdfast drive format --force` on it with `--pool {name}` or `--pool default`"
        )
    })
}

/// For a new volume. `added` is what the volumes that are made together with it bring to a pool.
pub fn choose(
    view: View,
    (pool, tier): (Option<&str>, Option<&str>),
    added: impl Fn(PoolId) -> u64,
) -> Result<PoolId, Error> {
    let map = view.map;
    let mut choices = match (pool, tier) {
        (None, Some(tier)) => {
            Vec::from_iter(map.all_pools().into_iter().filter(|it| it.tier == tier))
        }
        _ => vec![find(map, pool.unwrap_or(PoolId::DEFAULT_NAME))?],
    };
    let Some(first) = choices.first().cloned() else {
        let why = format!("there is no tier named {:?}; {}", tier.unwrap_or_default(), advice(map));
        return Err(ErrorKind::NotFound.because(why));
    };
    if let Some(tier) = tier.filter(|&it| it != first.tier) {
        let why = format!("the pool {} has the tier {}, and not {tier}", first.name, first.tier);
        return Err(ErrorKind::Conflict.because(why));
    }
    choices.retain(|it| !map.pools.groups_in(it.id()).is_empty());
    let rank = |&pool: &PoolId| {
        let sample = Vec::from_iter(
            map.provisions.ranking(pool).emptiest().take(GROUPS_SAMPLED).map(|it| it.group),
        );
        let serving =
            sample.iter().filter(|it| map.groups.get(it).is_some_and(|it| view.is_serving(it)));
        let in_service = view.of_pool(pool).drives().filter(|it| map.duty(it.0) == Duty::InService);
        let blocks: u64 =
            in_service.filter(|it| view.is_up(it.0)).map(|it| it.1.capacity_blocks).sum();
        let share = map.provisions.of_pool(pool).saturating_add(added(pool)) / blocks.max(1);
        (serving.count() * 2 <= sample.len(), view.lacks_headroom(&sample), share)
    };
    match &choices[..] {
        [] if map.groups.is_empty() => Err(super::volumes::no_groups()),
        [] if (pool, tier) == (None, None) && map.pools.drives_in(PoolId::DEFAULT).is_empty() => {
            Err(ErrorKind::Invalid.because(format!(
                "the default pool has no drives, so name a tier; {}",
                advice(map)
            )))
        }
        [] => Err(ErrorKind::Unavailable.because(format!(
            "{} has no groups yet; it needs drives in {COPIES} racks",
            tier.filter(|_| pool.is_none())
                .map_or(format!("the pool {}", first.name), |it| format!("the tier {it}"))
        ))),
        [only] => Ok(only.id()),
        several => Ok(several.iter().map(PoolRecord::id).min_by_key(rank).unwrap_or_default()),
    }
}

fn advice(map: &Mirror) -> String {
    let usable = map.all_pools().into_iter().filter(|it| !map.pools.groups_in(it.id()).is_empty());
    let tiers = Vec::from_iter(BTreeSet::from_iter(usable.map(|it| it.tier)));
    format!("choose among {}", tiers.join(", "))
}

pub fn describe_all(view: View) -> Vec<PoolInfo> {
    view.map.all_pools().into_iter().map(|it| describe(view, it)).collect()
}

fn describe(view: View, pool: PoolRecord) -> PoolInfo {
    let (map, view) = (view.map, view.of_pool(pool.id()));
    let drives = view.drives().filter(|it| map.duty(it.0) != Duty::Removed);
    let up = Vec::from_iter(drives.clone().filter(|it| view.is_up(it.0)));
    let bytes = |blocks: u64| blocks.saturating_mul(BLOCK_BYTES as u64);
    let bays = up.iter().filter_map(|it| view.bay(it.0));
    PoolInfo {
        drives: drives.filter(|it| map.load(it.0) > 0 || view.is_up(it.0)).count(),
        drives_up: up.len(),
        racks: BTreeSet::from_iter(up.iter().map(|it| &it.1.rack)).len(),
        groups: view.group_count(),
        groups_serving: view.groups().filter(|it| view.is_serving(it)).count(),
        provisioned_bytes: map.provisions.of_pool(pool.id()),
        capacity_bytes: bays
            .clone()
            .map(|it| bytes(it.capacity_blocks))
            .fold(0, u64::saturating_add),
        used_bytes: bays.map(|it| bytes(it.used_blocks)).fold(0, u64::saturating_add),
        room_bytes: usage::room_bytes(view),
        name: pool.name,
        tier: pool.tier,
    }
}
