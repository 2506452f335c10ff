//! Every input that the fuzzer has kept, and every one that once found a defect, with no fuzzer.

use std::fs;

use base64::prelude::{BASE64_STANDARD, Engine};

fn replay(name: &str) {
    let target = holdfast_fuzz::target(name).unwrap();
    let corpus = fs::read_to_string(format!("corpus/{name}")).unwrap();
    assert!(!corpus.is_empty());
    // It damages nothing, so a target may demand more of it than of any other input.
    target(&[]);
    for (line, input) in (1..).zip(corpus.lines()) {
        println!("corpus/{name}, line {line}");
        target(&BASE64_STANDARD.decode(input).unwrap());
    }
    for finding in fs::read_dir("findings").unwrap().map(Result::unwrap) {
        if finding.file_name().to_string_lossy().starts_with(name) {
            println!("{}", finding.path().display());
            target(&fs::read(finding.path()).unwrap());
        }
    }
}

macro_rules! corpora {
    ($($name:ident),*) => {$(
        #[test]
        fn $name() {
            replay(stringify!($name));
        }
    )*};
}

corpora!(
    nbd, vhost, frames, gateway, disk, config, catalog, backup, stream, image, records, calls, text
);
