//! `--config FILE` for the long-running commands.
//!
//! Invariant: a setting is defined once, as a flag. A file's keys are the flags' names and its
//! values go through the flags' own parsers, so the two can never drift apart.

use std::ffi::OsString;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use clap::parser::ValueSource;
use clap::{Arg, ArgMatches, Command, value_parser};
use toml::Value;

const DAEMONS: [&str; 3] = ["server", "gateway", "manager"];

pub fn with_config_flag(command: Command) -> Command {
    let config = Arg::new("config")
        .long("config")
        .value_name("FILE")
        .value_parser(value_parser!(PathBuf))
        .help("A TOML file of settings, whose keys are the names of these flags");
    command.mut_subcommands(|daemon| match DAEMONS.contains(&daemon.get_name()) {
        true => daemon.arg(config.clone()),
        false => daemon,
    })
}

/// Parses `arguments`, with the settings of any configuration file that they name. A flag on the
/// command line replaces the file's.
pub fn parse(command: Command, mut arguments: Vec<OsString>) -> Result<ArgMatches> {
    let mut command = with_config_flag(command);
    let lenient = command.clone().ignore_errors(true).try_get_matches_from(&arguments).ok();
    let daemon = lenient.as_ref().and_then(ArgMatches::subcommand);
    let daemon = daemon.filter(|(name, _)| DAEMONS.contains(name));
    let Some((name, given, path)) =
        daemon.and_then(|(name, given)| Some((name, given, given.get_one::<PathBuf>("config")?)))
    else {
        return Ok(command.get_matches_from(arguments));
    };

    command.build();
    let daemon = command.find_subcommand(name).expect("it was just parsed");
    let blame = || format!("the configuration {} cannot be used", path.display());
    arguments.extend(flags_from(path, daemon, given).with_context(blame)?);
    match command.try_get_matches_from(arguments) {
        Err(error) if !error.use_stderr() => error.exit(),
        Err(error) => {
            let text = error.to_string();
            let complaint = text.split("\n\n").next().unwrap_or_default();
            bail!("{}: {}", blame(), complaint.trim_start_matches("error: "))
        }
        Ok(matches) => Ok(matches),
    }
}

fn flags_from(path: &Path, daemon: &Command, given: &ArgMatches) -> Result<Vec<OsString>> {
    let is_setting = |flag: &&Arg| !["config", "help"].contains(&flag.get_id().as_str());
    let settings: Vec<_> = daemon.get_arguments().filter(is_setting).collect();
    let mut flags = Vec::new();
    for (key, value) in std::fs::read_to_string(path)?.parse::<toml::Table>()? {
        let Some(flag) = settings.iter().find(|flag| flag.get_long() == Some(&key)) else {
            let known: Vec<_> = settings.iter().filter_map(|flag| flag.get_long()).collect();
            bail!("`{key}` is not a setting; those are {}", known.join(", "));
        };
        if given.value_source(flag.get_id().as_str()) == Some(ValueSource::CommandLine) {
            continue;
        }
        for value in value.as_array().map_or(std::slice::from_ref(&value), Vec::as_slice) {
            match value {
                Value::Boolean(on) if !flag.get_action().takes_values() => {
                    flags.extend(on.then(|| format!("--{key}")));
                }
                Value::String(text) => flags.push(format!("--{key}={text}")),
                Value::Integer(number) => flags.push(format!("--{key}={number}")),
                _ => bail!("`{key}` cannot be a {}", value.type_str()),
            }
        }
    }
    Ok(flags.into_iter().map(OsString::from).collect())
}

#[cfg(test)]
mod tests {
    use clap::CommandFactory;

    use super::*;

    const SERVER: &str =
        "cluster = 'c'\nname = 'a'\nrack = 'r'\nlisten = '10.0.0.1:7'\ndrive = ['x', 'y']";

    fn server(text: &str, flags: &[&str]) -> Result<ArgMatches, String> {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, text).unwrap();
        let start = ["holdfast", "server", "--config", file.path().to_str().unwrap()];
        let arguments = start.iter().chain(flags).map(OsString::from).collect();
        let matches = parse(crate::Cli::command(), arguments).map_err(|e| format!("{e:#}"))?;
        Ok(matches.subcommand_matches("server").unwrap().clone())
    }

    #[test]
    fn flags_replace_the_files_settings() {
        let matches = server(SERVER, &["--drive", "z"]).unwrap();
        let values = |id| matches.get_raw(id).unwrap().collect::<Vec<_>>();
        assert_eq!([values("drives"), values("name"), values("cluster")], [["z"], ["a"], ["c"]]);
    }

    #[test]
    fn mistakes_are_named() {
        for (text, complaint) in [
            (format!("{SERVER}\nshard = 2"), "`shard` is not a setting"),
            (format!("{SERVER}\nshards = 0"), "--shards"),
            (format!("{SERVER}\nshards = 1.5"), "`shards` cannot be a float"),
            (SERVER.replace("10.0.0.1", "0.0.0.0"), "--listen"),
            (SERVER.replace("rack =", "#"), "--rack"),
            (SERVER.replace("'r'", "r"), "line 3"),
        ] {
            let error = server(&text, &[]).unwrap_err();
            assert!(error.contains(complaint), "{error}");
        }
    }
}
