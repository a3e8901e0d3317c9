//! `jesper find`: filters a proved listing by name and metadata.

use anyhow::Result;
use futures::TryStreamExt;
use globset::Glob;
use jesper_client::{ObjectError, ObjectInfo, ReadAddress};
use jesper_types::KeyRange;
use regex_automata::meta::Regex;
use regex_automata::util::syntax;

use super::ls::print_entry;
use crate::connection::warn_of_missing_namespace;
use crate::context::{Context, block_on};
use crate::progress::create_key_progress;
use crate::rows::RowPrinter;

#[derive(clap::Args)]
pub struct Arguments {
    /// OWNER:NAMESPACE/PREFIX or OWNER:NAMESPACE@SNAPSHOT/PREFIX
    address: ReadAddress,
    /// Select the keys whose part after the last `/` matches GLOB, such as '*.csv'
    #[arg(long, value_name = "GLOB", value_parser = parse_name_pattern)]
    name: Option<Regex>,
    /// Select the keys that have this metadata entry (repeatable; all must match)
    #[arg(long = "where", value_name = "NAME=VALUE", value_parser = parse_condition)]
    conditions: Vec<(String, String)>,
}

pub fn run(arguments: Arguments, context: &Context) -> Result<()> {
    let (mut printer, progress) = (RowPrinter::new(context), create_key_progress());
    let (source, prefix) = (&arguments.address, &arguments.address.address.key);
    block_on(async {
        let client = context.connect()?;
        let mut objects = client.open_view(source).await?.list(KeyRange::prefix(prefix.as_bytes()), u64::MAX);
        while let Some(info) = objects.try_next().await? {
            progress.inc(1);
            if arguments.is_selected(&info)? {
                // The rows show the progress from here on.
                if !progress.is_finished() {
                    progress.finish_and_clear();
                }
                print_entry(&mut printer, &info)?;
            }
        }
        if progress.position() == 0 && source.snapshot.is_none() {
            let owner = client.records().resolve_lab(&source.address.owner).await?;
            warn_of_missing_namespace(&client, owner, prefix.namespace()).await;
        }
        Ok(())
    })?;
    printer.flush()
}

impl Arguments {
    fn is_selected(&self, info: &ObjectInfo) -> Result<bool> {
        let name = info.key().name().rsplit(|&byte| byte == b'/').next().unwrap_or_default();
        if self.name.as_ref().is_some_and(|pattern| !pattern.is_match(&*String::from_utf8_lossy(name))) {
            return Ok(false);
        }
        // Encrypted metadata would look like no match.
        if !self.conditions.is_empty() && info.is_private() && info.get_record_key().is_none() {
            return Err(ObjectError::NoDataKey(info.key().clone()).into());
        }
        Ok(self.conditions.iter().all(|(name, value)| info.metadata.user.get(name) == Some(value)))
    }
}

/// `?` and a class match one character, or one invalid UTF-8 sequence.
fn parse_name_pattern(text: &str) -> Result<Regex, String> {
    if text.contains('/') {
        return Err("the pattern applies after the last `/` of a key, so it cannot contain one".into());
    }
    let glob = Glob::new(text).map_err(|error| error.to_string())?;
    let mut builder = Regex::builder();
    builder.syntax(syntax::Config::new().dot_matches_new_line(true));
    builder.build(&convert_byte_regex(glob.regex())).map_err(|error| error.to_string())
}

/// Returns a regular expression over characters for one of globset, which escapes each non-ASCII byte as `\xHH`.
fn convert_byte_regex(byte_regex: &str) -> String {
    let (mut rest, mut converted) = (byte_regex.trim_start_matches("(?-u)"), Vec::new());
    while let Some((literal, escaped)) = rest.split_once('\\') {
        converted.extend(literal.bytes());
        let digits = escaped.strip_prefix('x').and_then(|digits| digits.get(..2));
        rest = match digits.and_then(|digits| u8::from_str_radix(digits, 16).ok()) {
            Some(byte) => {
                converted.push(byte);
                &escaped[3..]
            }
            None => {
                converted.extend([b'\\', escaped.as_bytes()[0]]);
                &escaped[1..]
            }
        };
    }
    converted.extend(rest.bytes());
    String::from_utf8_lossy(&converted).into()
}

fn parse_condition(text: &str) -> Result<(String, String), &'static str> {
    text.split_once('=').map(|(name, value)| (name.into(), value.into())).ok_or("expected NAME=VALUE")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn name_patterns_match_characters() {
        for (pattern, name, is_match) in [
            ("10?m.tif", "10µm.tif", true),
            ("10??m.tif", "10µm.tif", false),
            ("10[µm]m.tif", "10µm.tif", true),
            ("10[!µ]m.tif", "10µm.tif", false),
            ("10[!µ]m.tif", "10åm.tif", true),
            ("[α-ω].{csv,é}", "λ.é", true),
            ("[α-ω].csv", "é.csv", false),
            ("*.csv", "a\n\u{fffd}.csv", true),
            ("*.csv", "a.csv.gz", false),
            (r"\\xc2\?", r"\xc2?", true),
            (r"[\]", r"\", true),
        ] {
            assert_eq!(parse_name_pattern(pattern).unwrap().is_match(name), is_match, "{pattern} {name}");
        }
    }
}
