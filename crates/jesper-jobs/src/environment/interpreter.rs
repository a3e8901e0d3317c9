//! The interpreter that Linux needs to start a program: that of a script's `#!` line, or an executable's dynamic loader.

use std::{
    ffi::OsStr,
    io::{self, Read},
    os::unix::ffi::OsStrExt,
    path::PathBuf,
};

use object::{
    Endianness,
    elf::{FileHeader64, PT_INTERP},
    read::elf::{FileHeader, ProgramHeader},
};

/// Holds any `#!` line, and the program headers of an executable.
const PREFIX_BYTES: u64 = 4096;
/// pip and conda start a script with these lines if the path of its interpreter is long or has a space.
const TRAMPOLINE_START: &str = "#!/bin/sh\n'''exec' ";
const TRAMPOLINE_ARGUMENTS: &str = " \"$0\" \"$@\"";
const TRAMPOLINE_ENDS: [&str; 2] = ["\n' '''\n", " #'''\n"];

#[derive(Clone, Debug, PartialEq)]
pub(super) struct Interpreter {
    pub path: PathBuf,
    /// `None` for an executable.
    pub script: Option<ScriptHeader>,
}

#[derive(Clone, Debug, PartialEq)]
pub(super) struct ScriptHeader {
    /// The lines that name the interpreter.
    pub bytes: Vec<u8>,
    /// Empty, or the interpreter's argument after a space.
    pub argument: String,
}

/// Returns `None` if `file` is a static executable or no program.
pub(super) fn read_interpreter(mut file: impl Read) -> io::Result<Option<Interpreter>> {
    let mut prefix = Vec::new();
    file.by_ref().take(PREFIX_BYTES).read_to_end(&mut prefix)?;
    let Some((offset, length)) = find_loader_range(&prefix) else {
        return Ok(parse_trampoline(&prefix).or_else(|| parse_shebang(&prefix)));
    };
    let (mut contents, mut name) = (prefix.as_slice().chain(file), Vec::new());
    io::copy(&mut contents.by_ref().take(offset), &mut io::sink())?;
    contents.take(length.min(PREFIX_BYTES)).read_to_end(&mut name)?;
    let name = name.split(|&byte| byte == 0).next().unwrap_or_default();
    Ok(Some(Interpreter { path: OsStr::from_bytes(name).into(), script: None }))
}

fn find_loader_range(prefix: &[u8]) -> Option<(u64, u64)> {
    let header = FileHeader64::<Endianness>::parse(prefix).ok()?;
    let endian = header.endian().ok()?;
    let segments = header.program_headers(endian, prefix).ok()?;
    Some(segments.iter().find(|segment| segment.p_type(endian) == PT_INTERP)?.file_range(endian))
}

fn parse_trampoline(prefix: &[u8]) -> Option<Interpreter> {
    let text = prefix.utf8_chunks().next()?.valid();
    let (command, rest) = text.strip_prefix(TRAMPOLINE_START)?.split_once(TRAMPOLINE_ARGUMENTS)?;
    let body = TRAMPOLINE_ENDS.iter().find_map(|end| rest.strip_prefix(end))?;
    let (path, argument) = match command.chars().next()? {
        quote @ ('"' | '\'') => command[1..].split_once(quote)?,
        _ => command.split_at(command.find(' ').unwrap_or(command.len())),
    };
    let header = ScriptHeader { bytes: prefix[..text.len() - body.len()].into(), argument: argument.into() };
    // A relocatable script computes the path instead.
    (path.starts_with('/') && !command.contains(['$', '`']))
        .then(|| Interpreter { path: path.into(), script: Some(header) })
}

/// As in Linux, a carriage return is a part of the path or the argument.
fn parse_shebang(prefix: &[u8]) -> Option<Interpreter> {
    let is_blank = |byte: &u8| matches!(byte, b' ' | b'\t');
    let line = prefix.split_inclusive(|&byte| byte == b'\n').next()?;
    let command = line.strip_suffix(b"\n").unwrap_or(line).strip_prefix(b"#!")?;
    let command = &command[command.iter().position(|byte| !is_blank(byte))?..];
    let (path, argument) = command.split_at(command.iter().position(is_blank).unwrap_or(command.len()));
    let header = ScriptHeader { bytes: line.into(), argument: String::from_utf8_lossy(argument).into() };
    Some(Interpreter { path: OsStr::from_bytes(path).into(), script: Some(header) })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn script_header_names_the_interpreter_and_its_argument() {
        for (header, path, argument) in [
            ("#!/opt/e/bin/python3\n", "/opt/e/bin/python3", ""),
            ("#! /opt/e/bin/perl -w\n", "/opt/e/bin/perl", " -w"),
            ("#!/bin/sh\r\n", "/bin/sh\r", ""),
            ("#!/bin/sh\n'''exec' /e/bin/python -E \"$0\" \"$@\"\n' '''\n", "/e/bin/python", " -E"),
            ("#!/bin/sh\n'''exec' \"/my e/bin/python\" \"$0\" \"$@\" #'''\n", "/my e/bin/python", ""),
        ] {
            let script = Some(ScriptHeader { bytes: header.into(), argument: argument.into() });
            let actual = read_interpreter(header.as_bytes().chain(&b"body\xff"[..])).unwrap();
            assert_eq!(actual, Some(Interpreter { path: path.into(), script }), "{header:?}");
        }
        for contents in ["", "#!\n", "echo"] {
            assert_eq!(read_interpreter(contents.as_bytes()).unwrap(), None, "{contents:?}");
        }
    }

    #[test]
    fn executable_names_its_dynamic_loader() {
        let interpreter = read_interpreter(std::fs::File::open("/bin/sh").unwrap()).unwrap().unwrap();
        assert!(interpreter.script.is_none() && interpreter.path.is_file(), "{interpreter:?}");
    }
}
