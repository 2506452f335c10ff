//! The core's files import each other one way only.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

/// Each uses only those after it. All other modules come last.
const LAYERS: [&[&str]; 6] = [
    &["lane"],
    &["attachment", "relay"],
    &["volume"],
    &["stream"],
    &["sealed", "retention"],
    &["context"],
];

type Module = Vec<String>;

/// The code of each module, without its comments and its tests.
fn read_modules(dir: &Path, parent: &[String], into: &mut BTreeMap<Module, String>) {
    for path in fs::read_dir(dir).unwrap().map(|it| it.unwrap().path()) {
        let stem = path.file_stem().unwrap().to_str().unwrap();
        let own = (!["mod", "lib"].contains(&stem)).then(|| stem.to_owned());
        let module: Module = parent.iter().cloned().chain(own).collect();
        if path.is_dir() {
            read_modules(&path, &module, into);
        } else if stem != "tests" {
            let text = fs::read_to_string(&path).unwrap();
            let lines = text.lines().take_while(|&it| it != "mod tests {");
            into.insert(module, lines.filter(|it| !it.trim_start().starts_with("//")).collect());
        }
    }
}

/// The paths that a module's `use` statements name, from the crate's root. None here nests its braces.
fn imported(module: &[String], code: &str) -> Vec<Module> {
    let statements = code.split(';').filter_map(|it| Some(it.rsplit_once("use ")?.1));
    let paths = statements.flat_map(|it| {
        let (prefix, names) = it.split_once('{').unwrap_or(("", it));
        names.trim_end_matches('}').split(',').map(move |name| format!("{prefix}{}", name.trim()))
    });
    let from_root = |path: String| {
        path.split("::").fold(module.to_vec(), |mut so_far, word| {
            match word {
                "crate" => so_far.clear(),
                "super" => drop(so_far.pop()),
                "self" => {}
                _ => so_far.push(word.to_owned()),
            }
            so_far
        })
    };
    paths.map(from_root).collect()
}

/// For each module, those that it imports from. The root only passes names on.
fn graph() -> BTreeMap<Module, BTreeSet<Module>> {
    let mut code = BTreeMap::new();
    read_modules(&Path::new(env!("CARGO_MANIFEST_DIR")).join("src"), &[], &mut code);
    let exports = imported(&[], &code.remove(&Module::new()).unwrap());
    let source = |path: &Module| {
        let path =
            exports.iter().find(|it| path.len() == 1 && it.last() == path.last()).unwrap_or(path);
        (1..=path.len()).rev().map(|it| path[..it].to_vec()).find(|it| code.contains_key(it))
    };
    let sources = |(module, text): (&Module, &String)| {
        let paths = imported(module, text);
        (module.clone(), paths.iter().filter_map(source).filter(|it| it != module).collect())
    };
    code.iter().map(sources).collect()
}

#[test]
fn no_file_imports_itself_by_way_of_others() {
    let mut left = graph();
    assert!(left.values().map(BTreeSet::len).sum::<usize>() > 100, "the imports were not read");
    while let Some(leaf) = left.iter().find(|it| it.1.iter().all(|it| !left.contains_key(it))) {
        let leaf = leaf.0.clone();
        left.remove(&leaf);
    }
    assert!(left.is_empty(), "these are in a circle, or import from one: {:?}", left.keys());
}

#[test]
fn each_part_uses_only_those_below_it() {
    let depth = |it: &Module| {
        LAYERS.iter().position(|layer| layer.contains(&it[0].as_str())).unwrap_or(LAYERS.len())
    };
    for (module, sources) in graph() {
        for source in sources {
            assert!(depth(&module) <= depth(&source), "{module:?} imports from {source:?}");
        }
    }
}
