//! The life of a pool, which drives may join one, and which one a new volume gets.
//!
//! Invariant: a drive is in the pool that its format named, and a volume is never put in a tier that it did not ask for.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use holdfast_block::BLOCK_BYTES;
use holdfast_format::Release;
use holdfast_map::{COPIES, GatewayId, GroupRecord, PoolId, ShardId};
use holdfast_wire::control::Enrolment;

use super::placement::MOST_AT_ONCE;
use super::tokens::Token;
use super::{Step, checks, spellings, usage};
use crate::Config;
use crate::api::{Duty, Error, ErrorKind, NewPool, PoolInfo, PoolRequest, Response};
use crate::fleet::View;
use crate::mirror::{
    Edit, Key, Mirror, PoolRecord, ProjectRecord, Record, Saving, VolumeRecord, shuffle,
};
use crate::wording::some;

/// As much as a superblock has room for.
const LONGEST_NAME: usize = 32;
const MOST_POOLS: usize = 256;
/// A pool takes over groups until its drives have this many times as many as they were founded with.
const MOST_SHARES: usize = 4;
/// The share of its capacity by which a hypervisor's pool may be more provisioned than the emptiest.
const MOST_AHEAD: f64 = 0.1;
/// Of a pool's emptiest groups, so many show whether it can take a volume now.
const GROUPS_SAMPLED: usize = 32;

/// `entropy` is fresh for each call. `first_token` remembers the pool that a delete found.
pub fn decide(
    view: View,
    config: &Config,
    request: &PoolRequest,
    entropy: u64,
    first_token: &mut Option<u64>,
) -> Result<Step<Response>, Error> {
    let map = view.map;
    let shown = |pool| Response::Pool(describe(view, pool));
    Ok(match request {
        PoolRequest::Create(new) => create(map, new, entropy)?.map(shown),
        PoolRequest::Show { name } => Step::Done(shown(find(map, name)?)),
        PoolRequest::Set { name, settings } => {
            let old = find(map, name)?;
            match old.tier == settings.tier {
                true => Step::Done(shown(old)),
                false => {
                    check_spelling(map, &old.name, &settings.tier)?;
                    check_quotas_stay(map, &old, &settings.tier)?;
                    save(map, PoolRecord { tier: settings.tier.clone(), ..old })?
                }
            }
        }
        PoolRequest::Delete { name } => {
            let token = map.pool_named(name).map(|it| it.token);
            if map.is_deleted_pool(PoolId::named(name))
                || first_token.is_some() && *first_token != token
            {
                return Ok(Step::Done(Response::Done {}));
            }
            let pool = find(map, name)?;
            *first_token = Some(pool.token);
            check_deletable(view, config, &pool)?;
            save(map, PoolRecord { is_deleted: true, ..pool })?
        }
        PoolRequest::List => Step::Done(Response::Pools(describe_all(view))),
    })
}

pub fn check_name(name: &str) -> Result<(), Error> {
    check_short_name(name, "pool")
}

fn check_short_name(name: &str, what: &str) -> Result<(), Error> {
    checks::check_name_within(name, what, LONGEST_NAME)
}

/// Two spellings would be two tiers, and a quota in one would not hold in the other.
fn check_spelling(map: &Mirror, pool: &str, tier: &str) -> Result<(), Error> {
    let others = map.all_pools().into_iter().filter(|it| it.name != pool).map(|it| it.tier);
    let alike = Vec::from_iter(others.filter(|it| spellings::plain(it) == spellings::plain(tier)));
    match alike.first().filter(|_| !alike.iter().any(|it| it == tier)) {
        None => Ok(()),
        Some(other) => Err(ErrorKind::Conflict.because(format!(
            "there is a tier {other:?}. If {tier:?} means that, give `--tier {other}`. If not, choose a \
             name that differs more"
        ))),
    }
}

/// Quotas go by a tier's name, so renaming its only pool would lift them unseen.
fn check_quotas_stay(map: &Mirror, pool: &PoolRecord, tier: &str) -> Result<(), Error> {
    let old = &pool.tier;
    let is_lifted = |it: &&ProjectRecord| {
        it.tier_quotas.contains_key(old) && !it.tier_quotas.contains_key(tier)
    };
    let names = Vec::from_iter(map.projects.values().filter(is_lifted).map(|it| &it.name));
    if names.is_empty() || map.all_pools().iter().any(|it| it.tier == *old && it.name != pool.name)
    {
        return Ok(());
    }
    Err(ErrorKind::Conflict.because(format!(
        "that would lift the quota of {} in the tier {old}. End each with `holdfast project set PROJECT \
         --tier-quota {old}=none` first, and set one for {tier} afterwards",
        some("project", &names)
    )))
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
    let id = PoolId::named(&new.name);
    if let Some(made) = map.pool(id) {
        if made.name == new.name
            && made.id() != PoolId::DEFAULT
            && token.is_repeat_of(&[made.token])?
        {
            return Ok(Step::Done(made));
        }
        let why = format!("a pool named {:?} already exists; choose another name", made.name);
        return Err(ErrorKind::Conflict.because(why));
    } else if map.is_deleted_pool(id) && map.pools.drives_in(id).iter().any(|&it| map.load(it) > 0)
    {
        let why = format!(
            "the drives of the deleted pool {} are still being emptied; try again later",
            new.name
        );
        return Err(ErrorKind::Conflict.because(why));
    } else if map.all_pools().len() >= MOST_POOLS {
        return Err(
            ErrorKind::Conflict.because(format!("a cluster can have {MOST_POOLS} pools at most"))
        );
    }
    let tier = new.tier.clone().unwrap_or_else(|| new.name.clone());
    check_spelling(map, &new.name, &tier)?;
    save(map, PoolRecord { tier, token: token.stamp, ..PoolRecord::blank(&new.name) })
}

fn check_deletable(view: View, config: &Config, pool: &PoolRecord) -> Result<(), Error> {
    let (map, id, name) = (view.map, pool.id(), &pool.name);
    let groups = map.pools.groups_in(id).len();
    let can_take_them = |heir: View| {
        heir.group_count() + groups
            <= usable_drives(heir) * config.groups_per_drive * MOST_SHARES / COPIES
    };
    let why = if map.provisions.of_pool(id) > 0 {
        let is_in_it = |it: &&VolumeRecord| map.pool_of(it) == id;
        let names = Vec::from_iter(map.volumes.values().filter(is_in_it).map(|it| it.own_name()));
        let named =
            if names.is_empty() { "a new volume".to_owned() } else { some("volume", &names) };
        format!("{name} still has {named}. Those in the trash count too, until they are purged")
    } else if !map.unclaimed.is_empty() || map.awaits_unsurveyed_drives() {
        format!(
            "a rebuild of the map has gone on without some volumes or drives, so {name} may not be empty"
        )
    } else if groups > 0 && !heir(view, id).is_some_and(can_take_them) {
        format!(
            "no other pool has enough drives to take the {groups} groups of {name}; add drives first"
        )
    } else {
        return Ok(());
    };
    Err(ErrorKind::Conflict.because(why))
}

fn usable_drives(view: View) -> usize {
    view.drives().filter(|it| view.is_up(it.0) && view.map.duty(it.0) == Duty::InService).count()
}

/// The pool that takes the groups of one that is deleted: the largest of those in use.
fn heir(view: View, of: PoolId) -> Option<View> {
    let others = view.map.pools.with_groups().filter(|&it| it != of && view.map.pool(it).is_some());
    others.map(|it| view.of_pool(it)).max_by_key(|&it| usable_drives(it))
}

/// Gives some groups of a deleted pool to its heir, whose balancer then moves them like any that are drained.
pub fn hand_over(view: View) -> Vec<Edit> {
    let map = view.map;
    let of_deleted = map.deleted_pools().flat_map(|it| view.of_pool(it).groups());
    let is_ready = |it: &&GroupRecord| map.provisions.of(it.id) == 0 && view.is_serving(it);
    let groups = Vec::from_iter(of_deleted.filter(is_ready).take(MOST_AT_ONCE));
    let Some(heir) = groups.first().and_then(|it| heir(view, *it.pool)?.pool) else {
        return Vec::new();
    };
    let next = |it: &GroupRecord| GroupRecord {
        config: it.config + 1,
        pool: heir.into(),
        onward: Vec::new(),
        ..it.clone()
    };
    groups.into_iter().map(|it| map.put(Record::Group(view.succeed(next(it))))).collect()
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
    hypervisor: Option<GatewayId>,
    added: impl Fn(PoolId) -> u64,
) -> Result<PoolId, Error> {
    let map = view.map;
    // So whoever needs no choice of tiers need not know of pools.
    let is_default_unused =
        map.pools.drives_in(PoolId::DEFAULT).is_empty() || map.is_deleted_pool(PoolId::DEFAULT);
    let only_tier = match (pool, tier) {
        (None, None) if is_default_unused => match &tiers(map)[..] {
            [] => return Err(super::volumes::no_groups()),
            [only] => Some(only.clone()),
            _ => {
                let why =
                    format!("the default pool is not in use, so name a tier; {}", advice(map));
                return Err(ErrorKind::Invalid.because(why));
            }
        },
        _ => None,
    };
    let tier = tier.or(only_tier.as_deref());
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
    // Its deletion may be on its way to the drives.
    let being_changed = |it: &PoolRecord| map.lock_on_pool(it.id()).is_some();
    if choices.iter().any(being_changed) {
        return Err(ErrorKind::Unavailable
            .because("a change to its pool is waiting to be saved on the drives"));
    }
    choices.retain(|it| !map.pools.groups_in(it.id()).is_empty());
    match &choices[..] {
        [] if map.groups.is_empty() => Err(super::volumes::no_groups()),
        [] => Err(ErrorKind::Unavailable.because(format!(
            "{} has no groups yet; it needs drives in {COPIES} racks",
            tier.filter(|_| pool.is_none())
                .map_or(format!("the pool {}", first.name), |it| format!("the tier {it}"))
        ))),
        [only] => Ok(only.id()),
        several => Ok(best_of(view, several, hypervisor, added)),
    }
}

/// A hypervisor keeps to one pool, so that its gateway talks to few servers, unless that pool is well ahead of another.
fn best_of(
    view: View,
    pools: &[PoolRecord],
    hypervisor: Option<GatewayId>,
    added: impl Fn(PoolId) -> u64,
) -> PoolId {
    let map = view.map;
    let weigh = |pool: PoolId| {
        let sample = map.provisions.ranking(pool).emptiest().take(GROUPS_SAMPLED);
        let sample = Vec::from_iter(sample.map(|it| it.group));
        let serving =
            sample.iter().filter_map(|it| map.groups.get(it)).filter(|it| view.is_serving(it));
        let drives =
            view.of_pool(pool).drives().filter(|it| view.is_up(it.0) && !map.is_leaving(it.0));
        let capacity =
            drives.map(|it| it.1.capacity_blocks as f64).sum::<f64>() * BLOCK_BYTES as f64;
        let copies =
            map.provisions.of_pool(pool).saturating_add(added(pool)) as f64 * COPIES as f64;
        (
            (serving.count() * 2 <= sample.len(), view.lacks_headroom(&sample)),
            copies / capacity.max(1.0),
            pool,
        )
    };
    let mut all = Vec::from_iter(pools.iter().map(|it| weigh(it.id())));
    all.sort_by(|a, b| a.0.cmp(&b.0).then(a.1.total_cmp(&b.1)));
    let (least_trouble, least_share, emptiest) = all[0];
    let Some(hypervisor) = hypervisor else { return emptiest };
    let mut served = BTreeMap::<PoolId, usize>::new();
    for volume in map.served.at(hypervisor).filter_map(|(id, _)| map.volumes.get(&id)) {
        *served.entry(map.pool_of(volume)).or_default() += 1;
    }
    let near = all
        .iter()
        .filter(|it| it.0 == least_trouble && it.1 <= least_share + MOST_AHEAD)
        .map(|it| it.2);
    near.min_by_key(|it| (Reverse(served.get(it)), shuffle(hypervisor.0, it.0.into())))
        .unwrap_or(emptiest)
}

/// Those that take volumes, in order.
fn tiers(map: &Mirror) -> Vec<String> {
    let usable = map.all_pools().into_iter().filter(|it| !map.pools.groups_in(it.id()).is_empty());
    Vec::from_iter(BTreeSet::from_iter(usable.map(|it| it.tier)))
}

fn advice(map: &Mirror) -> String {
    format!("choose among {}", tiers(map).join(", "))
}

pub fn check_tier(map: &Mirror, tier: &str) -> Result<(), Error> {
    if map.active_release() < Release::FOUR {
        Err(ErrorKind::Conflict.because(format!("tiers {NEED_RELEASE_4}")))
    } else if map.all_pools().iter().any(|it| it.tier == tier) {
        Ok(())
    } else {
        Err(ErrorKind::NotFound
            .because(format!("there is no tier named {tier:?}; {}", advice(map))))
    }
}

pub fn room_by_tier(view: View) -> BTreeMap<String, u64> {
    let mut rooms = BTreeMap::<_, u64>::new();
    for pool in
        view.map.all_pools().into_iter().filter(|it| !view.map.pools.drives_in(it.id()).is_empty())
    {
        let room = usage::room_bytes(view.of_pool(pool.id()));
        let sum = rooms.entry(pool.tier).or_default();
        *sum = sum.saturating_add(room);
    }
    rooms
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
