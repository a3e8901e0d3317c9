//! The patterns of `--exclude`, which follow rsync's rules. Each becomes a regular expression over a path's bytes.

use std::fmt::Write as _;

use anyhow::Result;
use regex_automata::meta::Regex;
use regex_automata::util::syntax;

use crate::exit::ExitCode;

#[derive(Clone)]
pub struct Exclusions {
    /// Matches the excluded directories themselves.
    directories: Regex,
    /// Matches the excluded files, and everything below an excluded directory.
    files: Regex,
}

impl Exclusions {
    pub fn parse(patterns: &[String]) -> Result<Self> {
        let (mut directories, mut files) = (Vec::new(), Vec::new());
        for pattern in patterns {
            let (expression, is_directory_only) = translate_pattern(pattern).map_err(|cause| {
                ExitCode::Usage.with_message(format!("invalid --exclude {pattern:?}: {cause}"))
            })?;
            files.push(format!("{expression}{}", if is_directory_only { "/" } else { "(?:/|$)" }));
            directories.push(format!("{expression}$"));
        }
        let compile = |expressions: &[String]| {
            let config = syntax::Config::new().unicode(false).utf8(false).dot_matches_new_line(true);
            let result = Regex::builder()
                .configure(Regex::config().utf8_empty(false))
                .syntax(config)
                .build_many(expressions);
            result.map_err(|error| {
                let pattern = error.pattern().map_or("", |id| &patterns[id.as_usize()]);
                ExitCode::Usage.with_message(format!(
                    "invalid --exclude {pattern:?}: it has an invalid range or is too long"
                ))
            })
        };
        Ok(Self { directories: compile(&directories)?, files: compile(&files)? })
    }

    /// `key_suffix` is relative to the synced directory.
    pub fn contains(&self, key_suffix: &[u8]) -> bool {
        self.files.is_match(key_suffix)
    }

    pub fn contains_directory(&self, key_suffix: &[u8]) -> bool {
        self.directories.is_match(key_suffix)
    }
}

/// Returns the expression for the paths that `pattern` names, and whether it names only directories.
fn translate_pattern(pattern: &str) -> Result<(String, bool), &'static str> {
    if pattern == "!" || pattern.starts_with("+ ") || pattern.starts_with("- ") {
        return Err("rsync's rule prefixes are not supported; put the first character into [ ] to match it");
    }
    let (path, is_directory_only) = match pattern.strip_suffix("/***") {
        Some(path) => (path, true),
        None => (pattern.trim_end_matches('/'), pattern.ends_with('/')),
    };
    let (anchor, path) = match path.strip_prefix("./").or(path.strip_prefix('/')) {
        Some(path) => ("^", path.trim_start_matches('/')),
        // A leading `**/` also matches no directory at all.
        None => ("(?:^|/)", path.strip_prefix("**/").unwrap_or(path)),
    };
    if path.is_empty() {
        return Err("it names no file");
    }
    // A backslash escapes only in a pattern with a wildcard.
    let has_escapes = pattern.contains(['*', '?', '[']);
    let (mut expression, mut rest) = (anchor.to_owned(), path.as_bytes());
    while let Some(&byte) = rest.split_off_first() {
        match byte {
            b'*' if rest.starts_with(b"*") => expression.push_str(".*"),
            b'*' => expression.push_str("[^/]*"),
            b'?' => expression.push_str("[^/]"),
            b'[' => translate_class(&mut rest, &mut expression)?,
            b'\\' if has_escapes => {
                push_byte(&mut expression, *rest.split_off_first().ok_or("it ends with a backslash")?)
            }
            b'{' if has_alternatives(rest) => {
                return Err("braces are no alternatives; repeat --exclude, or write [{] to match one");
            }
            byte => push_byte(&mut expression, byte),
        }
    }
    Ok((expression, is_directory_only))
}

/// Returns whether a shell would have expanded the brace that precedes `rest`.
fn has_alternatives(rest: &[u8]) -> bool {
    rest.iter().position(|&byte| byte == b'}').is_some_and(|end| rest[..end].contains(&b','))
}

/// Consumes a character class from `rest`, which starts after its `[`. No class matches `/`.
fn translate_class(rest: &mut &[u8], expression: &mut String) -> Result<(), &'static str> {
    const UNCLOSED: &str = "a [ is not closed";
    let take_member = |rest: &mut &[u8]| match *rest.split_off_first().ok_or(UNCLOSED)? {
        b'\\' => rest.split_off_first().copied().ok_or(UNCLOSED),
        byte => Ok(byte),
    };
    expression.push_str("[[^/]&&[");
    if let [b'!' | b'^', members @ ..] = *rest {
        expression.push('^');
        *rest = members;
    }
    loop {
        let name_length = rest.iter().skip(2).take_while(|byte| byte.is_ascii_lowercase()).count();
        if rest.starts_with(b"[:") && rest[2 + name_length..].starts_with(b":]") {
            let name = rest.split_off(..name_length + 4).expect("the name was found");
            expression.extend(name.iter().copied().map(char::from));
        } else {
            push_byte(expression, take_member(rest)?);
            if matches!(*rest, [b'-', end, ..] if *end != b']') {
                rest.split_off_first();
                expression.push('-');
                push_byte(expression, take_member(rest)?);
            }
        }
        if let [b']', following @ ..] = *rest {
            *rest = following;
            expression.push_str("]]");
            return Ok(());
        }
    }
}

fn push_byte(expression: &mut String, byte: u8) {
    write!(expression, "\\x{byte:02x}").expect("a String accepts every write");
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn patterns_follow_rsync() {
        let exclusions =
            Exclusions::parse(&["*.tmp", "cache/", "/top", "logs/*.txt"].map(String::from)).unwrap();
        for path in [
            "a.tmp",
            "d/.tmp",
            "a.tmp/b",
            "cache/a",
            "d/cache/",
            "d/cache/e/f",
            "top",
            "top/a",
            "logs/a.txt",
            "d/logs/a.txt",
        ] {
            assert!(exclusions.contains(path.as_bytes()), "{path}");
        }
        for path in ["a.tmpl", "cache", "caches/a", "d/top", "logs/d/a.txt"] {
            assert!(!exclusions.contains(path.as_bytes()), "{path}");
        }
        assert!(exclusions.contains(b"\xff\n.tmp"));
        assert!(!Exclusions::parse(&[]).unwrap().contains(b"a"));
        for pattern in ["", "/", "[a", "[z-a]", "*\\", "*.{a,b}", "+ a", "- a", "!"] {
            assert!(Exclusions::parse(&[pattern.into()]).is_err(), "{pattern}");
        }
    }
}
