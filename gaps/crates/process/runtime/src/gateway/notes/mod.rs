//! The notes of guests, as lines of the [`Ledger`].
//!
//! Invariant: no line is passed over. A guest whose note went unread would pass for a new one, and be
//! given a disk that it has lost. So a line that this build cannot read stops the gateway.

mod release_1;

use std::collections::BTreeSet;
use std::io;

use holdfast_gateway::{EVERY_VOLUME, Frontend, GuestId, Name, Note, Program, Standing};

use super::ledger::{LENGTH, Ledger};

/// A line is `note/VERSION/`, and then that version's fields. Release 1's had no version.
const NOTE: &str = "note/";
pub const VERSION: u32 = 2;
/// A bar is `GUEST.NAME.barred`, in every release.
pub const BARRED: &str = ".barred";

const PROGRAMS: [(Program, &str); 5] = [
    (Program::IncomingQemu, "incoming"),
    (Program::BootedQemu, "booted"),
    (Program::QemuTool, "tool"),
    (Program::Other, "other"),
    (Program::Unseen, "unseen"),
];
const FRONTENDS: [(Frontend, &str); 2] = [(Frontend::Nbd, "nbd"), (Frontend::VhostUser, "vhost")];
/// Whether it is unaccounted for, and whether it is paused.
const COUNTS: [((bool, bool), &str); 4] = [
    ((false, false), "counted"),
    ((true, false), "unaccounted"),
    ((false, true), "counted,paused"),
    ((true, true), "unaccounted,paused"),
];

#[derive(Debug, thiserror::Error)]
pub enum NoteError {
    #[error(
        "they are of version {0}, which a later release wrote. Install that release again, or stop \
         this host's guests and then remove the directory"
    )]
    UnknownVersion(u32),
    #[error(
        "the line {0:?} means nothing to this release. Stop this host's guests, and then remove the \
         directory"
    )]
    Unparsable(String),
    #[error(transparent)]
    Io(#[from] io::Error),
}

pub fn line_of(note: Note) -> String {
    let Note { attachment, guest: GuestId(guest), name, is_named, tenure, .. } = note;
    let (program, frontend) = (word(&PROGRAMS, note.program), word(&FRONTENDS, note.frontend));
    let (standing, name) = (standing_word(note.standing), name.as_str());
    let count = word(&COUNTS, (note.is_unaccounted, note.is_paused));
    format!(
        "{NOTE}{VERSION}/{guest} {attachment} {is_named} {tenure} {program} {frontend} {standing} {count} {name}"
    )
}

fn parse(fields: &str) -> Option<Note> {
    let fields: [&str; 9] = Vec::from_iter(fields.split(' ')).try_into().ok()?;
    let [guest, attachment, is_named, tenure, program, frontend, standing, count, name] = fields;
    let (is_unaccounted, is_paused) = meaning(&COUNTS, count)?;
    Some(Note {
        guest: GuestId(guest.parse().ok()?),
        attachment: attachment.parse().ok()?,
        is_named: is_named.parse().ok()?,
        tenure: tenure.parse().ok()?,
        program: meaning(&PROGRAMS, program)?,
        frontend: meaning(&FRONTENDS, frontend)?,
        standing: standing_in(standing)?,
        is_unaccounted,
        is_paused,
        name: Name::new(name),
    })
}

fn word<T: PartialEq>(table: &[(T, &'static str)], value: T) -> &'static str {
    table.iter().find(|it| it.0 == value).expect("each has a word").1
}

fn meaning<T: Copy>(table: &[(T, &str)], word: &str) -> Option<T> {
    table.iter().find(|it| it.1 == word).map(|it| it.0)
}

fn standing_word(standing: Standing) -> String {
    match standing {
        Standing::Open => "open".into(),
        Standing::Arriving => "arriving".into(),
        Standing::Lost => "lost".into(),
        Standing::Closed => "closed".into(),
        Standing::Release1 { generation, term: None } => format!("old:{generation}"),
        Standing::Release1 { generation, term: Some(term) } => format!("old:{generation}:{term}"),
    }
}

fn standing_in(word: &str) -> Option<Standing> {
    Some(match Vec::from_iter(word.split(':'))[..] {
        ["open"] => Standing::Open,
        ["arriving"] => Standing::Arriving,
        ["lost"] => Standing::Lost,
        ["closed"] => Standing::Closed,
        ["old", generation] => {
            Standing::Release1 { generation: generation.parse().ok()?, term: None }
        }
        ["old", generation, term] => Standing::Release1 {
            generation: generation.parse().ok()?,
            term: Some(term.parse().ok()?),
        },
        _ => return None,
    })
}

/// Reads every note, and rewrites release 1's. It changes nothing unless it can read them all.
pub fn recall(
    ledger: &Ledger,
    program: impl Fn(&Note) -> io::Result<Program>,
) -> Result<BTreeSet<Note>, NoteError> {
    let (mut notes, mut old_notes, mut needless) = (BTreeSet::new(), Vec::new(), Vec::new());
    for line in ledger.after("") {
        let unparsable = || NoteError::Unparsable(line.clone());
        if let Some(rest) = line.strip_prefix(NOTE) {
            let (version, fields) = rest.split_once('/').ok_or_else(unparsable)?;
            match version.parse().map_err(|_| unparsable())? {
                VERSION => notes.insert(
                    parse(fields).filter(|&it| line_of(it) == line).ok_or_else(unparsable)?,
                ),
                other => return Err(NoteError::UnknownVersion(other)),
            };
        } else if line.starts_with(release_1::MEANING) {
            needless.push(line);
        } else if !line.starts_with(LENGTH) && !line.ends_with(BARRED) {
            let note = release_1::parse(&line).ok_or_else(unparsable)?;
            // Release 1 called a guest hung up once it had barred it.
            let has_bar =
                |name| !ledger.after(&format!("{}.{name}{BARRED}", note.guest.0)).is_empty();
            let is_barred = [note.name.as_str(), EVERY_VOLUME].into_iter().any(has_bar);
            let program = program(&note)?;
            let is_lost =
                is_barred && note.standing == Standing::Closed && program != Program::Unseen;
            let standing = if is_lost { Standing::Lost } else { note.standing };
            old_notes.push((line, Note { program, standing, ..note }));
        }
    }
    for (line, note) in old_notes {
        ledger.put(Some(&line), &line_of(note))?;
        notes.insert(note);
    }
    needless.iter().try_for_each(|line| ledger.remove(line))?;
    Ok(notes)
}

#[cfg(test)]
mod tests {
    use holdfast_block::VolumeId;
    use holdfast_map::AttachmentId;

    use super::*;

    fn with_lines(lines: &[&str]) -> (Result<BTreeSet<Note>, NoteError>, Vec<String>) {
        let folder = tempfile::tempdir().unwrap();
        let ledger = Ledger::create(&folder.path().join("ledger")).unwrap();
        lines.iter().for_each(|line| ledger.put(None, line).unwrap());
        (recall(&ledger, |_| Ok(Program::BootedQemu)), ledger.after(""))
    }

    #[test]
    fn the_longest_notes_fit_and_read_back() {
        let most = u64::MAX;
        let old = [Some(most), None].map(|term| Standing::Release1 { generation: most, term });
        use Standing::*;
        for standing in [Open, Arriving, Lost, Closed].into_iter().chain(old) {
            for ((program, _), (frontend, _)) in PROGRAMS.into_iter().zip(FRONTENDS.repeat(3)) {
                let note = Note {
                    attachment: AttachmentId { volume: VolumeId(most), number: most },
                    guest: GuestId(most),
                    name: Name::new(&"a.@".repeat(16)),
                    is_named: false,
                    tenure: most,
                    program,
                    frontend,
                    standing,
                    is_unaccounted: true,
                    is_paused: true,
                };
                assert_eq!(with_lines(&[&line_of(note)]).0.unwrap(), BTreeSet::from([note]));
            }
        }
    }

    #[test]
    fn release_1s_notes_are_rewritten_once() {
        let (notes, lines) = with_lines(&[
            "11.3.0.1.0.4.4after2.true.false.false.false.db.1.resident",
            "12.3.0.1.7.5.refusednew.false.false.false.false.db.1.resident",
            "13.3.0.2.0.4.3.true.true.false.false.db.1.resident",
            "14.3.0.1.0.4.after9.true.true.true.true.db.1.resident",
            "15.db.1.barred",
            "length/3/4096",
            "meaning/db.1/3",
        ]);
        let expected = [
            "15.db.1.barred",
            "length/3/4096",
            "note/2/11 3.0 false 1 booted vhost old:4:4 counted db.1",
            "note/2/12 3.0 false 1 booted vhost old:5 counted db.1",
            "note/2/13 3.0 false 2 booted vhost closed counted db.1",
            "note/2/14 3.0 false 1 booted vhost old:4 counted db.1",
        ];
        assert_eq!(lines, expected);
        let (again, lines) = with_lines(&expected);
        assert_eq!((again.unwrap(), lines), (notes.unwrap(), expected.map(String::from).into()));
    }

    #[test]
    fn a_guest_that_release_1_barred_has_lost_its_disk() {
        for bar in ["13.db.barred", "13.@.barred"] {
            let (notes, _) = with_lines(&["13.3.0.2.0.4.3.true.true.false.false.db.resident", bar]);
            assert_eq!(notes.unwrap().first().unwrap().standing, Standing::Lost);
        }
    }

    #[test]
    fn a_note_that_cannot_be_read_is_an_error_and_stays() {
        let old = "11.3.0.1.0.4.4.true.false.false.false.db.resident";
        for (line, is_later) in [
            ("note/3/anything", true),
            ("note/2/11 3.0 false 1 booted vhost away counted db", false),
            ("note/2/011 3.0 false 1 booted vhost open counted db", false),
            ("note/", false),
            ("12.3.0.1.0.4.4.true.db.resident", false),
            ("12.3.0.1.0.4.soon.true.false.false.false.db.resident", false),
            ("anything else", false),
        ] {
            let (notes, lines) = with_lines(&[old, line]);
            assert_eq!(matches!(notes.unwrap_err(), NoteError::UnknownVersion(3)), is_later);
            assert_eq!(lines, [old, line]);
        }
    }
}
