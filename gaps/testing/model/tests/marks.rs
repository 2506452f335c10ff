//! Marks leave only the two windows that their design admits, and each of their rules is needed.

use holdfast_model::marks::{Marks, Rule};

#[test]
fn holds_whichever_drives_go_back() {
    let verdict = Marks { without: None }.check(1);
    assert_eq!((verdict.violation, verdict.reached.len()), (None, 2));
}

#[test]
fn fails_without_any_one_rule() {
    for (rule, property) in [
        (Rule::MarkOnlyWhatIsSaved, "a cut alone stops nothing"),
        (Rule::PeerAtTheMark, "no marked write is missed"),
        (Rule::StopForSettledWrites, "no write that is known to be saved is missed"),
    ] {
        let violation = Marks { without: Some(rule) }.check(1).violation;
        assert_eq!(violation.map(|it| it.0), Some(property));
    }
}
