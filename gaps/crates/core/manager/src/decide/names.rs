//! Giving a volume another name, and the names under which imports fill theirs.
//!
//! Invariant: no user's volume has an import's name, so whatever has one is unfinished. A name passes in one
//! swap, while no gateway knows the volume by it.

use holdfast_block::VolumeId;
use holdfast_map::VolumeSpec;
use twox_hash::XxHash3_64;

use super::{Step, checks, layers};
use crate::LONGEST_NAME;
use crate::api::{Error, ErrorKind};
use crate::mirror::{Edit, IMPORTING, Mirror, Record, VolumeRecord};

/// What the volume that is to become `name` is called until it is complete.
pub fn import_name(name: &str) -> Result<String, Error> {
    checks::check_name(name, "volume")?;
    let plain = format!("{IMPORTING}.{name}");
    if plain.len() <= LONGEST_NAME {
        return Ok(plain);
    }
    let (start, hash) = (format!("{IMPORTING}-{name}"), XxHash3_64::oneshot(name.as_bytes()));
    let short = format!("{start:.*}.{hash:016x}", LONGEST_NAME - 17);
    Ok(match name.rsplit_once("--") {
        Some((project, rest)) if named_project(&short) != Some(project) => {
            format!("{}{rest:.7}.{hash:016x}", hashed_prefix(project))
        }
        _ => short,
    })
}

/// How an import's name begins if it has no room for its project's.
fn hashed_prefix(project: &str) -> String {
    format!("{IMPORTING}_{:012x}.", XxHash3_64::oneshot(project.as_bytes()) >> 16)
}

pub fn is_of_an_import(name: &str) -> bool {
    name.starts_with(IMPORTING)
}

fn named_project(name: &str) -> Option<&str> {
    let plain = name.strip_prefix(IMPORTING).and_then(|it| it.get(1..)).unwrap_or(name);
    Some(plain.rsplit_once("--")?.0)
}

/// A name such as `acme--db` is kept for the project before its last `--`, whether or not that exists, and so is
/// that of its import. So no other tenant can take it, or learn that it is taken.
pub fn check_is_open_to(own: &str, name: &str) -> Result<(), Error> {
    let is_hashed = name.strip_prefix(IMPORTING).is_some_and(|it| it.starts_with('_'));
    let owner = match named_project(name) {
        _ if name.starts_with(&hashed_prefix(own)) => return Ok(()),
        _ if is_hashed => "another project".to_owned(),
        Some(project) if project != own => format!("a project named {project:?}"),
        _ => return Ok(()),
    };
    Err(ErrorKind::Forbidden
        .because(format!("{name:?} is kept for {owner}; use a name without `--`, or {own}--NAME")))
}

pub fn check_new(name: &str) -> Result<(), Error> {
    let is_sound = |rest| checks::check_name(rest, "volume").is_ok();
    if is_of_an_import(name) && name.len() <= LONGEST_NAME && is_sound(&name[1..]) {
        return Ok(());
    }
    checks::check_name(name, "volume")
}

pub fn rename<'a>(
    map: &'a Mirror,
    (name, id): (&str, VolumeId),
    to: &str,
) -> Result<Step<&'a VolumeRecord>, Error> {
    change(map, find_either(map, (name, id), to)?, to)
}

/// An earlier try may have given it the new name.
pub fn find_either<'a>(
    map: &'a Mirror,
    (name, id): (&str, VolumeId),
    to: &str,
) -> Result<&'a VolumeRecord, Error> {
    let volume = map.volumes.get(&id).filter(|it| [name, to].contains(&it.spec.name.as_str()));
    volume.filter(|it| it.trashed.is_none()).ok_or_else(|| no_such_pair(name, id))
}

pub fn change<'a>(
    map: &Mirror,
    volume: &'a VolumeRecord,
    to: &str,
) -> Result<Step<&'a VolumeRecord>, Error> {
    checks::check_name(to, "volume")?;
    let name = &volume.spec.name;
    if name == to {
        return Ok(Step::Done(volume));
    } else if map.volume_named(to).is_some() {
        return Err(name_is_taken(to));
    }
    checks::check_detached(map, volume)?;
    if volume.history.exports().next().is_some() {
        return Err(ErrorKind::Conflict.because(format!(
            "a snapshot of {name} is exported; end that with `holdfast volume detach {name}@NAME`"
        )));
    } else if let Some(deposed) = volume.attachments.deposed.first() {
        return Err(ErrorKind::Conflict.because(format!(
            "a guest that has lost {name} may still be running; stop it, or run `holdfast volume release {}`",
            deposed.id
        )));
    }
    Ok(Step::Edit(give(map, volume.clone(), to)))
}

/// For a name that is too long to be its own serial number. Such names often differ only at the end. An import's
/// gets one when it gets its name.
pub fn serial_for(name: &str) -> Option<String> {
    let hash = XxHash3_64::oneshot(name.as_bytes()) as u32;
    (name.len() > VolumeSpec::SERIAL_BYTES && !is_of_an_import(name))
        .then(|| format!("{:.11}-{hash:08x}", name.replace('@', "-")))
}

/// It also leaves the trash. The name must be free. As in a creation, swapping the counter keeps it so.
pub fn give(map: &Mirror, mut renamed: VolumeRecord, name: &str) -> Edit {
    let (old, serial) = (renamed.own_name(), &*renamed.spec.serial);
    if old != name && (serial.is_none() || *serial == serial_for(old)) {
        *renamed.spec.serial = serial_for(name);
    }
    renamed.trashed = None;
    renamed.spec.name = name.to_owned();
    map.put(Record::LastVolume(map.last_volume)).and(layers::save(map, renamed))
}

pub fn no_such_pair(name: &str, id: VolumeId) -> Error {
    ErrorKind::NotFound
        .because(format!("no volume named {name:?} has the id {id}; see `holdfast volume list`"))
}

pub fn name_is_taken(name: &str) -> Error {
    ErrorKind::Conflict
        .because(format!("a volume named {name:?} already exists; choose another name"))
}
